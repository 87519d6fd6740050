"""The chain is killed, or loses power, at each write and sync of its first start."""

import contextlib
import time
from typing import Any

import chain
from cluster import HEAL_S, Node, Rig, own_subnet

MOST_STARTS = 1000


def mines(node: Node) -> bool:
    """Starts the chain, and says whether it made a block before it ended."""
    node.start()
    deadline, height = node.rig.now() + HEAL_S, 0
    while not height and node.process.poll() is None and node.rig.now() < deadline:
        time.sleep(0.02)
        with contextlib.suppress(OSError):
            height = chain.tip(node.settings["listen"])
    node.process.kill()
    node.process.wait()
    return bool(height)


def play(rig: Rig, name: str) -> dict[str, Any]:
    config, subnet, shim, seen = rig.dir / "chain.toml", own_subnet(), rig.build_shim(), []
    for n in range(MOST_STARTS):
        place, loses_power = divmod(n, 2)
        config.write_text(f'listen = "{subnet}.1:21000"\ndata_dir = "chain-{n}"\nblock_ms = 100\n')
        node = Node(rig, config)
        node.data.mkdir()
        node.lose_unsynced(0)
        node.env = {"LD_PRELOAD": str(shim), "POWER_DIR": str(node.data)}
        node.env["POWER_CUT_AT"] = str(place)
        if mines(node):
            break
        if loses_power:
            node.lose_unsynced(rig.rng(f"{name}/{n}").randrange(2**32))
        node.env = {}
        is_well = mines(node)
        what = f"{'a power cut' if loses_power else 'a kill'} at write {place} of the first start"
        last = node.log.read_text().splitlines()[-1:]
        seen.append(("P24", is_well, "a node did not mend", f"the chain, after {what}: {last}", ""))
    if not seen:
        raise RuntimeError("no first start was cut short")
    return {"observations": seen, "notes": [f"{len(seen)} first starts were cut short"]}
