"""A rehearsal network on loopback addresses of its own, with one process for each node, and its
faults.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
import traceback
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, Any

import chain

PENALTY_WINDOW = 40
HEAL_S = 90
POWERCUT = Path(__file__).resolve().parent.parent / "powercut"
Stream = IO[str] | int | None


def own_subnet() -> str:
    draw = random.SystemRandom()
    return f"127.{draw.randrange(64, 250)}.{draw.randrange(1, 250)}"


class Rig:
    """One part's folder, clock and child processes."""

    def __init__(self, binary: Path, seed: int, folder: Path, old_binary: Path | None) -> None:
        self.binary, self.seed, self.dir = old_binary or binary, seed, folder
        self.new_binary = binary
        (folder / "home").mkdir(parents=True)
        self.env = {
            "HOME": str(folder / "home"),
            "PATH": os.environ["PATH"],
            "TALLYFERN_DATA": str(folder / "net"),
            "TALLYFERN_SIGNING_KEY": str(folder / "signing.key"),
        }
        self.children: list[subprocess.Popen[str]] = []
        self.errors: list[str] = []
        self.lock, self.began, self.is_closed, self.is_deployed = (
            threading.RLock(),
            time.monotonic(),
            False,
            False,
        )

    def now(self) -> float:
        return round(time.monotonic() - self.began, 3)

    def rng(self, name: str) -> random.Random:
        return random.Random(f"{self.seed}/{name}")

    def spawn(
        self,
        *args: object,
        binary: Path | None = None,
        env: dict[str, str] | None = None,
        stdin: Stream = None,
        stdout: Stream = None,
        stderr: Stream = None,
    ) -> subprocess.Popen[str]:
        with self.lock:
            if self.is_closed:
                raise RuntimeError("the run is over")
            child = subprocess.Popen(
                [str(binary or self.binary), *map(str, args)],
                env=self.env | (env or {}),
                text=True,
                stdin=stdin,
                stdout=stdout,
                stderr=stderr,
            )
            self.children = [other for other in self.children if other.returncode is None] + [child]
            return child

    def tool(self, *args: object) -> tuple[int, str]:
        child = self.spawn(
            *args, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        output = child.communicate(timeout=400)[0]
        return child.returncode, output

    def must(self, *args: object) -> None:
        code, output = self.tool(*args)
        if code:
            raise RuntimeError(f"{args}: {output[-400:]}")

    def build_shim(self, source: Path = POWERCUT / "shim.c") -> Path:
        shim = self.dir / f"{source.stem}.so"
        with self.lock:
            if not shim.exists():
                subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", shim, source], check=True)
        return shim

    def thread(self, target: Callable[..., object], *args: object) -> threading.Thread:
        def guarded() -> None:
            try:
                target(*args)
            except Exception:
                self.errors.append(traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def close(self) -> None:
        with self.lock:
            self.is_closed = True
            for child in self.children:
                child.kill()
                child.wait()
            if self.is_deployed:
                subprocess.run(
                    [self.binary, "deploy", "stop", "--force"], env=self.env, capture_output=True
                )
                self.is_deployed = False


class Node:
    def __init__(self, rig: Rig, config: Path) -> None:
        self.rig, self.config, self.name = rig, config, config.stem
        self.settings = tomllib.loads(config.read_text())
        self.data = (config.parent / self.settings["data_dir"]).resolve()
        self.log, self.backup = rig.dir / f"{self.name}.log", rig.dir / "backups" / self.name
        self.disk_fault = Path(f"{self.data}.power", "fault")
        self.env: dict[str, str] = {}
        self.process: subprocess.Popen[str]

    def start(self) -> None:
        with open(self.log, "a") as log:
            self.process = self.rig.spawn(
                self.name.split("-")[0].split(".")[0],
                "--config",
                self.config,
                env=self.env,
                stdout=log,
                stderr=log,
            )

    def lose_unsynced(self, seed: int) -> None:
        with open(self.log, "a") as log:
            subprocess.run(
                [sys.executable, POWERCUT / "cut.py", self.data, "--seed", str(seed)],
                stdout=log,
                check=True,
            )

    def ask(self, path: str) -> bytes | None:
        admin = self.settings["admin"]
        request = urllib.request.Request(
            f"http://{admin['listen']}/{path}",
            headers={"Authorization": f"Bearer {admin['token']}"},
        )
        with (
            contextlib.suppress(OSError),
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request, timeout=2
            ) as answer,
        ):
            return bytes(answer.read())
        return None

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.ask("status") or "{}"))

    def leads(self) -> bool:
        status = self.status()
        if status.get("role") == "chain":
            return bool((status.get("replica") or {}).get("replicas_in_step"))
        return bool(status.get("leader"))

    def mate_away(self) -> object:
        """The index of the replica that this one has marked as away, if any."""
        status = self.status()
        return (status["replica"] if status.get("role") == "chain" else status).get("replica_away")

    def back_up(self) -> None:
        send([self], signal.SIGSTOP)
        time.sleep(0.05)
        self.copy(self.data, self.backup)
        send([self], signal.SIGCONT)

    def copy(self, source: Path, target: Path) -> None:
        shutil.rmtree(target, ignore_errors=True)
        target.parent.mkdir(exist_ok=True)
        subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def send(nodes: list[Node], number: signal.Signals) -> None:
    for node in nodes:
        node.process.send_signal(number)
    if number == signal.SIGKILL:
        for node in nodes:
            node.process.wait()


class Cluster:
    """`deploy` starts the nodes.

    After `adopt` they are our own children, and can be given faults.
    """

    def __init__(self, rig: Rig, relays: int, block_ms: int, window: int = PENALTY_WINDOW) -> None:
        self.rig, self.relays, self.block_ms, subnet = rig, relays, block_ms, own_subnet()
        site = " site=site{}" if rig.binary == rig.new_binary else ""  # 0.6.2 has no sites.
        hosts = (f"{subnet}.{host}{site.format(host)}\n" for host in (2, 3, 4))
        (rig.dir / "hosts.txt").write_text("".join(hosts))
        rig.must(
            "deploy",
            "init",
            rig.dir / "hosts.txt",
            "--rehearsal",
            "--relays",
            relays,
            "--block-ms",
            block_ms,
            "--penalty-window",
            window,
            "--first-port",
            21000,
        )
        self.subnet = subnet
        self.apply()
        self.faults: list[dict[str, Any]] = []
        self.commands: set[Callable[[str], None]] = set()  # Each harms one that runs.
        self.blackout = threading.Lock()  # Held while no node may live long enough to serve.
        self.height = chain.tip(self.chain)
        rig.thread(self.watch_height)

    def apply(self, *options: str) -> None:
        self.rig.is_deployed = True
        self.rig.must("deploy", "apply", *options)
        configs = sorted(self.rig.dir.glob("net/hosts/*/config/*.toml"))
        self.nodes = {path.stem: Node(self.rig, path) for path in configs}
        miners = self.service("chain")
        self.chain = ",".join(node.settings["listen"] for node in miners)
        self.control = ",".join(f"{self.subnet}.2:{20999 - n}" for n in range(len(miners)))

    def watch_height(self) -> None:
        while not self.rig.is_closed:
            with contextlib.suppress(OSError):
                self.height = chain.tip(self.chain)
            time.sleep(0.05)

    def outwait_dead_chain(self) -> bool:
        """Whether the chain was refusing connections, and has come back."""
        deadline, was_dead = self.rig.now() + HEAL_S, False
        while self.rig.now() < deadline:
            try:
                chain.tip(self.chain)
            except OSError as error:
                was_dead |= isinstance(error, ConnectionRefusedError)
                time.sleep(0.1)
            else:
                return was_dead
        return False

    def adopt(self, with_shim: bool = False) -> None:
        """With the power-cut rig's shim, a disk can fill, and lose what was not synced."""
        self.rig.must("deploy", "stop", "--force")
        self.rig.is_deployed = False
        for node, control in zip(self.service("chain"), self.control.split(","), strict=True):
            node.config.write_text(f'control = "{control}"\n{node.config.read_text()}')
        shim = self.rig.build_shim() if with_shim else None
        for node in self.nodes.values():
            if shim:
                node.env = {
                    "LD_PRELOAD": str(shim),
                    "POWER_DIR": str(node.data),
                    "POWER_SYNC_US": "2000",
                }
                node.lose_unsynced(0)
            node.start()
        if trouble := self.heal(list(self.nodes.values())):
            raise RuntimeError(trouble)

    def service(self, name: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.name.startswith(name)]

    def heal(self, nodes: list[Node], damaged: Node | None = None) -> str:
        """Waits until the nodes are well, and says what went wrong.

        One that ends is started again, as systemd would.
        """
        deadline, trouble, ends = self.rig.now() + HEAL_S, "", 0
        while sick := [node for node in nodes if node.ask("health") is None]:
            for node in (node for node in sick if node.process.poll() is not None):
                ends += 1
                last = str(node.log.read_text().splitlines()[-1:]).replace(str(self.rig.dir), "")
                trouble = f"{node.name} ended by itself at {ends} starts: {last}"
                if (
                    node is damaged and ends == 3
                ):  # An operator replaces the disk, so that the run can go on.
                    shutil.rmtree(node.data)
                node.start()
            if self.rig.now() > deadline:
                return f"{[node.name for node in sick]} are not well after {HEAL_S} s"
            time.sleep(0.2)
        return trouble

    @contextlib.contextmanager
    def fault(self, kind: str, nodes: list[Node], is_outage: bool) -> Iterator[dict[str, Any]]:
        fault = {
            "kind": kind,
            "nodes": [node.name for node in nodes],
            "is_outage": is_outage,
            "start": self.rig.now(),
        }
        yield fault
        mates = {mate: None for node in nodes for mate in self.service(node.name.split(".")[0])}
        fault["trouble"] = self.heal(list(mates), nodes[0] if kind == "damage" else None)
        self.faults.append(fault | {"end": self.rig.now()})

    def sabotage(self, name: str, over: threading.Event) -> None:
        """One fault after another for one service.

        Those that stop it come only in the middle of each minute and a half.
        """
        nodes, rng = self.service(name), self.rig.rng(name)
        for node in nodes:
            node.back_up()
        began = self.rig.now()
        spared = (
            ["reorg"]
            if name == "chain"
            else rng.sample(["kill", "pause", "empty", "old", "damage", "damage"], 6)
        )
        outages = ["kill all", "pause all"] + ["amnesia"] * name.startswith("relay")
        while not over.wait(rng.uniform(12, 20) if name == "chain" else rng.uniform(2, 6)):
            kinds = outages if 45 < (self.rig.now() - began) % 90 < 65 else spared
            kinds.append(kind := kinds.pop(0))
            leader = next((node for node in nodes if node.leads()), nodes[0])
            victims = nodes if kinds is outages else [rng.choice(nodes + [leader] * 2)]
            with self.fault(kind, victims, kinds is outages) as fault:
                fault["detail"] = self.strike(kind, victims, leader, rng)
            if kind == "reorg" and len(nodes) > 1:
                kind = rng.choice(["kill", "pause", "empty", "old", "damage"])
                with self.fault(kind, [leader], is_outage=False) as fault:
                    fault["detail"] = self.strike(kind, [leader], leader, rng)

    def strike(self, kind: str, victims: list[Node], leader: Node, rng: random.Random) -> str:
        length, node, detail = rng.choice([0.1, 0.5, 1.5, 3, 6]), victims[0], ""
        if kind == "reorg":
            chain.reorg(self.control, depth := rng.choice([1, 2, 8]))
            detail = f"{depth} blocks"
        elif kind.startswith("pause"):
            send(victims, signal.SIGSTOP)
            time.sleep(length)
            send(victims, signal.SIGCONT)
        elif (
            kind == "amnesia"
        ):  # Only the dead leader has the latest payments. The others must wait for it.
            lagging, emptied = (other for other in victims if other is not leader)
            send([lagging], signal.SIGSTOP)
            time.sleep(3)
            send([leader, emptied], signal.SIGKILL)
            shutil.rmtree(emptied.data)
            emptied.start()
            send([lagging], signal.SIGCONT)
            time.sleep(4)
            leader.start()
        else:
            send(victims, signal.SIGKILL)
            if kind == "empty":
                shutil.rmtree(node.data)
            elif kind == "old":
                node.copy(node.backup, node.data)
            elif kind == "damage":
                detail = damage(node.data, rng)
            time.sleep(length)
            for node in victims:
                node.start()
        return detail


def damage(folder: Path, rng: random.Random) -> str:
    """Changes a byte of a log or a table, zeroes a stretch, cuts the file short or deletes it."""
    for set_aside in [
        *folder.glob("damaged-*"),
        *folder.glob("salvaged-*"),
    ]:  # As the docs tell an operator to.
        shutil.rmtree(set_aside)
    files = [path for path in sorted(folder.rglob("*")) if path.is_file() and path.stat().st_size]
    path = rng.choice(
        [path for path in files if path.suffix == ".wal" or path.parent.name == "tables"] or files
    )
    content, how = (
        bytearray(path.read_bytes()),
        rng.choice(["byte", "byte", "hole", "short", "gone"]),
    )
    at = rng.randrange(len(content.rstrip(b"\0")) or 1)
    if how == "byte":
        content[at] ^= rng.randrange(1, 256)
    elif how == "hole":
        content[at : at + 4096] = bytes(len(content[at : at + 4096]))
    path.write_bytes(content[:at] if how == "short" else content)
    if how == "gone":
        path.unlink()
    return f"{how} at {at} of {path.relative_to(folder)}"
