"""The chain is killed, or loses power, at each write and sync of its first start.

In `conversion` that start finds the store of an earlier release.
"""

import contextlib
import time
from typing import Any

import chain
from cluster import HEAL_S, Node, Rig, own_subnet

MOST_STARTS = 1000


def mines(node: Node, above: int) -> list[chain.Block]:
    """Starts the chain, and gives its blocks if it passed that height before it ended."""
    node.start()
    deadline, blocks = node.rig.now() + HEAL_S, list[chain.Block]()
    while not blocks and node.process.poll() is None and node.rig.now() < deadline:
        time.sleep(0.02)
        with contextlib.suppress(OSError):
            if chain.tip(node.settings["listen"]) > above:
                blocks = chain.blocks(node.settings["listen"])
    node.process.kill()
    node.process.wait()
    return blocks


def play(rig: Rig, name: str) -> dict[str, Any]:
    config, subnet, shim, seen = rig.dir / "chain.toml", own_subnet(), rig.build_shim(), []

    def new_node(folder: str) -> Node:
        config.write_text(f'listen = "{subnet}.1:21000"\ndata_dir = "{folder}"\nblock_ms = 100\n')
        return Node(rig, config)

    (found := new_node("found")).data.mkdir()
    old = mines(found, 20) if name == "conversion" else []
    rig.binary = rig.new_binary
    for n in range(MOST_STARTS):
        place, loses_power = divmod(n, 2)
        node = new_node(f"chain-{n}")
        node.copy(found.data, node.data)
        node.lose_unsynced(0)
        node.env = {"LD_PRELOAD": str(shim), "POWER_DIR": str(node.data)}
        node.env["POWER_CUT_AT"] = str(place)
        if mines(node, len(old)):
            break
        if loses_power:
            node.lose_unsynced(rig.rng(f"{name}/{n}").randrange(2**32))
        node.env = {}
        is_well = bool(blocks := mines(node, len(old)))
        what = f"{'a power cut' if loses_power else 'a kill'} at write {place} of the first start"
        last = node.log.read_text().splitlines()[-1:]
        seen.append(("P24", is_well, "a node did not mend", f"the chain, after {what}: {last}", ""))
        if old and is_well:
            seen.append(("P29", blocks[: len(old)] == old, "a block was undone", what, ""))
    if not seen:
        raise RuntimeError("no first start was cut short")
    return {"observations": seen, "notes": [f"{n} first starts were cut short"]}
