"""The chain's three replicas alone, under faults. Each has callers of its own, which never turn to
another, so a deposed leader keeps being asked.
"""

import contextlib
import functools
import itertools
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable
from typing import Any

import chain
from cluster import HEAL_S, Node, Rig, damage, own_subnet, send
from ordeals import DISK_FULL, SYNCS_FAIL, SYNCS_HANG
from sick_leaders import SLOW_SYNCS
from wires import Wire

BLOCK_MS = 100
ROUNDS = 2
DISKS = ("kept", "unsynced", "empty", "old", "damaged")
LARGE_GRANTS = 4  # Of 10,000 coins each. A block with them is written in pieces.


class Trial:
    def __init__(self, rig: Rig, name: str) -> None:
        self.rig, self.rng, self.over = rig, rig.rng(name), threading.Event()
        subnet = own_subnet()
        self.hosts = [f"{subnet}.{n}" for n in (2, 3, 4)]
        self.addresses = ",".join(f"{host}:21000" for host in self.hosts)
        self.control = ",".join(f"{host}:21002" for host in self.hosts)
        self.wires = {
            (a, b): Wire(rig, (self.hosts[b], 21001))
            for a, b in itertools.permutations(range(3), 2)
        }
        self.record: dict[str, Any] = {
            key: [] for key in ("tips", "blocks", "grants", "reorgs", "faults")
        }
        self.nodes: list[Node] = []

    def configure(self, index: int, is_alone: bool = False) -> Node:
        host, config = self.hosts[index], self.rig.dir / f"chain.{index}.toml"
        raft = [f"{host}:21001" if n == index else self.wires[index, n].address for n in range(3)]
        config.write_text(
            f'listen = "{host}:21000"\ncontrol = "{host}:21002"\ndata_dir = "chain-{index}"\n'
            f'block_ms = {BLOCK_MS}\n[admin]\nlisten = "{host}:21003"\ntoken = "{"ab" * 32}"\n'
            + (not is_alone)
            * f'[replicas]\nindex = {index}\nkey = "{"cd" * 32}"\nraft_addresses = {raft}\n'
            f"addresses = {self.addresses.split(',')}\n"
        )
        return Node(self.rig, config)

    def note(self, key: str, start: float, **fields: object) -> None:
        self.record[key].append({"start": start, "end": self.rig.now()} | fields)

    def keep_calling(self, node: Node, call: Callable[[str, chain.Link], None]) -> None:
        while not self.over.wait(0.05):
            with contextlib.suppress(OSError), chain.Link(node.settings["listen"], 20) as link:
                while not self.over.wait(0.01):
                    call(node.name, link)

    def ask_tip(self, by: str, link: chain.Link) -> None:
        start, answer = self.rig.now(), link.ask(b"\0")
        self.note("tips", start, by=by, height=answer.varint(), hash=answer.blob().hex())

    def follow(self, follower: chain.Follower, by: str, link: chain.Link) -> bool:
        start, (blocks, is_at_tip) = self.rig.now(), follower.read_page(link)
        for block in blocks:
            self.note("blocks", start, by=by, **block.summary())
        if is_at_tip:
            self.note("tips", start, by=by, height=follower.height, hash=follower.hash.hex())
        return is_at_tip

    def take_grant(self, rng: random.Random, link: chain.Link, coins: int = 1) -> None:
        key = chain.key_of(chain.strangers_address(rng))
        grant: dict[str, Any] = {"id": rng.randbytes(32).hex(), "is_answered": False}
        self.record["grants"].append(grant)
        link.ask(b"\5" + bytes.fromhex(grant["id"]) + chain.varint(coins) + (key + b"\1") * coins)
        grant["is_answered"] = True

    def start_callers(self, node: Node) -> list[threading.Thread]:
        follower, rng = chain.Follower(), self.rig.rng(node.name)

        def follow(by: str, link: chain.Link) -> None:
            self.follow(follower, by, link)

        def take_grant(_: str, link: chain.Link) -> None:
            self.take_grant(rng, link)
            time.sleep(0.1)

        calls = (self.ask_tip, follow, take_grant)
        return [self.rig.thread(self.keep_calling, node, call) for call in calls]

    def wait_until(self, what: str, is_so: Callable[[], object]) -> None:
        deadline = self.rig.now() + HEAL_S
        while self.rig.now() < deadline:
            with contextlib.suppress(OSError):
                if is_so():
                    return
            time.sleep(0.05)
        raise TimeoutError(f"{what} took over {HEAL_S} s")

    def leader(self) -> Node:
        found: list[int] = []

        def look() -> bool:
            with chain.Link(self.addresses, 2) as link:
                lead = link.ask(b"\x0a")
                link.ask(b"\0")
            found.append((lead.varint(), lead.varint())[1])
            return True

        self.wait_until("an election", look)
        return self.nodes[found[0]]

    def mates(self, node: Node) -> list[Node]:
        return self.rng.sample([other for other in self.nodes if other is not node], 2)

    def read_whole(self) -> None:
        """Every block, as whoever leads now has it. Only what is new to the record is noted."""

        def read() -> bool:
            start, blocks = self.rig.now(), chain.blocks(self.addresses)
            known = {(it["height"], it["hash"], it["contents"]) for it in self.record["blocks"]}
            self.record["final"] = [block.summary() for block in blocks]
            self.record["minted"] = [it for block in blocks for it in block.faucet_ids()]
            for block in self.record["final"]:
                if tuple(block.values()) not in known:
                    self.note("blocks", start, by="a whole reading", **block)
            last = blocks[-1]
            self.note("tips", start, by="a whole reading", height=last.height, hash=last.hash.hex())
            return True

        self.wait_until("reading the chain", read)

    def restart(self, node: Node, disk: str) -> None:
        send([node], signal.SIGKILL)
        if disk == "unsynced":
            node.lose_unsynced(self.rng.randrange(2**32))
        elif disk != "kept":
            if disk == "empty":
                shutil.rmtree(node.data)
                node.data.mkdir()
            elif disk == "old":
                node.copy(node.backup, node.data)
            else:
                damage(node.data, self.rng)
            shutil.rmtree(node.disk_fault.parent)
            node.lose_unsynced(0)
        node.start()

    def cut(self, node: Node, is_cut: bool) -> None:
        for ends, wire in self.wires.items():
            if self.nodes.index(node) in ends:
                wire.is_whole.clear() if is_cut else wire.is_whole.set()

    def linger(self) -> None:
        time.sleep(self.rng.choice([0.3, 0.8, 1.5, 3]))

    def pause_leader(self) -> None:
        """It wakes cut off, so nothing tells it of its heir."""
        send([leader := self.leader()], signal.SIGSTOP)
        self.cut(leader, True)
        self.leader()
        self.linger()
        send([leader], signal.SIGCONT)
        self.linger()
        self.cut(leader, False)

    def cut_leader_off(self) -> None:
        self.cut(leader := self.leader(), True)
        self.leader()
        self.linger()
        self.cut(leader, False)

    def spoil_disk(self, how: str) -> None:
        """Another must take over."""
        (leader := self.leader()).disk_fault.write_text(how)
        self.wait_until("leaving a bad disk", lambda: self.leader() is not leader)
        self.linger()
        leader.disk_fault.unlink()
        self.restart(leader, "unsynced")

    def cut_all_power(self) -> None:
        send(self.nodes, signal.SIGKILL)
        for node in self.nodes:
            self.restart(node, "unsynced")

    def forget(self, disk: str) -> None:
        """Only the leader has the last blocks, and it is out of reach. The others must wait."""
        lagging, forgetful = self.mates(leader := self.leader())
        send([lagging], signal.SIGSTOP)
        self.cut(lagging, True)
        time.sleep(2)
        send([leader], signal.SIGKILL)
        self.restart(forgetful, disk)
        for ends in itertools.permutations(map(self.nodes.index, (lagging, forgetful))):
            self.wires[ends[0], ends[1]].is_whole.set()
        send([lagging], signal.SIGCONT)
        time.sleep(3)
        self.cut(lagging, False)
        leader.start()

    def restart_in_pair(self, disk: str) -> None:
        """The one that was away returns, and meets only a member that has forgotten the pair."""
        pair = self.mates(third := self.leader())
        send([third], signal.SIGKILL)
        self.wait_until("forming a pair", lambda: all(it.mate_away() is not None for it in pair))
        self.restart(self.leader(), disk)
        self.read_whole()
        self.linger()
        send([pair[0]], signal.SIGKILL)
        self.restart(pair[1], disk)
        third.start()
        time.sleep(3)
        pair[0].start()

    def kill_leader_in(self, deed: Callable[[], object], may_finish: bool) -> None:
        leader = self.leader()

        def attempt() -> None:
            with contextlib.suppress(OSError):
                deed()

        thread = self.rig.thread(attempt)
        thread.join(HEAL_S if may_finish else self.rng.uniform(0, 0.03))
        self.restart(leader, "unsynced")
        thread.join()

    def reorg(self) -> None:
        depth, start = self.rng.choice([1, 2, 8, 30]), self.rig.now()
        reorg = {"start": start, "above": chain.tip(self.addresses) - depth, "is_answered": False}

        def ask() -> None:
            top = chain.reorg(self.control, depth)
            reorg.update(above=top - depth, top=top, end=self.rig.now(), is_answered=True)

        self.kill_leader_in(ask, not any(it["is_answered"] for it in self.record["reorgs"]))
        self.read_whole()
        self.record["reorgs"].append(
            {"top": len(self.record["final"]), "end": self.rig.now()} | reorg
        )

    def mine_large_block(self) -> None:
        chain.set_block_ms(self.control, 60_000)
        with chain.Link(self.addresses, 20) as link:
            for _ in range(LARGE_GRANTS):
                self.take_grant(self.rng, link, 10_000)
        leader = self.leader()
        chain.set_block_ms(self.control, BLOCK_MS)
        time.sleep(self.rng.uniform(0.1, 0.5))
        self.restart(leader, "unsynced")

    def is_well(self) -> bool:
        chain.set_block_ms(self.control, BLOCK_MS)
        return all(node.ask("health") is not None for node in self.nodes)

    def suffer(self, kind: str, strike: Callable[[], object]) -> bool:
        start, trouble = self.rig.now(), ""
        try:
            # On a busy machine, an election can end a fault's own call.
            with contextlib.suppress(chain.NoAnswerError, ConnectionError):
                strike()
            self.wait_until("mending", self.is_well)
            self.read_whole()
        except TimeoutError as error:
            ended = [node.name for node in self.nodes if node.process.poll() is not None]
            trouble = f"{error}; {ended} have ended"
        self.note("faults", start, kind=kind, trouble=trouble)
        return not trouble

    def faults(self) -> list[tuple[str, Callable[[], object]]]:
        def with_disk(disk: str) -> dict[str, Callable[[], object]]:
            return {
                f"a leader's disk is {disk}": lambda: self.restart(self.leader(), disk),
                f"a pair's disk is {disk}": lambda: self.restart_in_pair(disk),
                f"the only other copy is {disk}": lambda: self.forget(disk),
            }

        faults: dict[str, Callable[[], object]] = {
            "pause": self.pause_leader,
            "cut": self.cut_leader_off,
            "power cut": self.cut_all_power,
            "reorg": self.reorg,
            "flood": lambda: self.kill_leader_in(
                lambda: chain.flood(self.control, 100, 20, 5), True
            ),
            "large block": self.mine_large_block,
        }
        plan = [*faults.items()] * ROUNDS + [it for disk in DISKS for it in with_disk(disk).items()]
        for how in (DISK_FULL, SYNCS_FAIL, SYNCS_HANG, SLOW_SYNCS):
            plan.append((f"a leader's disk: {how}", functools.partial(self.spoil_disk, how)))
        return self.rng.sample(plan, len(plan))

    def start_three(self, count: int = 3) -> None:
        self.nodes, shim = [self.configure(n) for n in range(3)], self.rig.build_shim()
        for node in self.nodes:
            node.data.mkdir(exist_ok=True)
            node.env = {"LD_PRELOAD": str(shim), "POWER_DIR": str(node.data)}
            node.lose_unsynced(0)
        for node in self.nodes[:count]:
            node.start()

    def upgrade(self) -> None:
        """Before the third replica has started, the first gets a backup of the old release."""
        self.nodes = [only := self.configure(0, is_alone=True)]
        only.start()
        for is_backed_up in (True, False):
            self.wait_until("mining", lambda: chain.tip(only.settings["listen"]))
            time.sleep(3)
            if is_backed_up:
                only.back_up()
        send([only], signal.SIGKILL)
        self.rig.binary = self.rig.new_binary
        self.start_three(2)
        self.read_whole()
        time.sleep(2)
        self.restart(self.nodes[0], "old")
        self.read_whole()
        self.nodes[2].start()
        self.wait_until("mending", self.is_well)
        self.restart(self.leader(), "kept")


def play(rig: Rig, name: str) -> dict[str, Any]:
    trial = Trial(rig, name)
    callers = [it for n in range(3) for it in trial.start_callers(trial.configure(n))]
    first = trial.upgrade if name == "old-chain" else trial.start_three
    for kind, strike in [("first start", first), *trial.faults()]:
        if not trial.suffer(kind, strike):
            return trial.record
        for node in trial.nodes:
            if not node.backup.exists() or trial.rng.random() < 0.1:
                node.back_up()
    trial.over.set()
    for thread in callers:
        thread.join()
    trial.suffer("none", lambda: chain.mine(trial.control, 1))
    return trial.record | {"is_whole": True}
