"""Sets the hosts up, plays the script on them, and stages its faults."""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import get_native_id

from linux import (
    Processes,
    children,
    confine,
    cpu_s,
    enter_own_network,
    ip,
    open_device,
    resent_segments,
)
from tunnel import NO_LIMIT, Board
from workload import LOSS_AT_S, PHONE_RTT_MS, SITE_RTT_S, SITES, SLOW_AT_S, Json, generate

SAMPLE_S = 2
PATIENCE_S, HOMING_TRIES = 600, 8
PHONES_ADDRESS, RUN_ADDRESS = "10.1.0.1", "10.2.0.200"


class NoVerdictError(Exception):
    pass


def auditors_machine() -> ThreadPoolExecutor:
    """A thread in a network of its own, so that `remote run` does not count as a phone."""
    thread = ThreadPoolExecutor(1)
    thread.submit(enter_own_network).result()
    ip(f"link add run type veth peer name eth0 netns {thread.submit(get_native_id).result()}")
    ip("address add 10.2.0.1/24 dev run")
    ip("link set run up")
    for words in (f"address add {RUN_ADDRESS}/24 dev eth0", "link set eth0 up"):
        thread.submit(ip, words).result()
    thread.submit(ip, "route add default via 10.2.0.1").result()
    return thread


class Host:
    def __init__(self, rig: "Rig", number: int, cores: list[int]) -> None:
        self.rig, self.number, self.cores = rig, number, cores
        self.address, self.site = f"10.0.0.{number}", (number - 1) % SITES
        self.board, self.log = Board.new(), rig.out / f"host-{number}.log"
        self.board.tell(NO_LIMIT, 0)
        # Its one thread stays in the host's network.
        self.thread = ThreadPoolExecutor(1)
        self.thread.submit(enter_own_network).result()

    def connect(self, ports: dict[int, str]) -> None:
        def open_inside() -> int:
            device = open_device("eth0")
            ip(f"address add {self.address}/32 dev eth0")
            ip("route add default dev eth0")
            return device

        devices = (self.thread.submit(open_inside).result(), open_device(f"host{self.number}"))
        ip(f"route add {self.address}/32 dev host{self.number} src {PHONES_ADDRESS}")
        plan = {
            "devices": devices,
            "ports": ports,
            "far_hosts": [it.number for it in self.rig.hosts if it.site != self.site],
            "site_delay_s": SITE_RTT_S / 2,
            "phone_delay_s": PHONE_RTT_MS / 2000 * self.rig.options.real_links,
            "servers_first": self.rig.options.servers_first,
            "chain_apart": self.rig.options.chain_apart,
        }
        start, board = self.rig.processes.start, self.board.file
        beside = [sys.executable, Path(__file__).with_name("tunnel.py")]
        words = [*beside, "link", board, json.dumps(plan)]
        self.link = start(words, self.rig.options.cores, self.log, (board, *devices))
        for core in self.cores:
            start([*beside, "steal", board], [core], self.log, (board,))

    def start(self, cores: list[int]) -> None:
        words = [self.rig.options.program, "remote", "host", self.rig.folder, self.address]
        self.keeper = self.thread.submit(self.rig.processes.start, words, cores, self.log).result()

    def kill(self) -> None:
        nodes = self.nodes().values()
        self.rig.processes.stop(self.keeper)
        for pid in nodes:
            with suppress(OSError):
                os.kill(pid, signal.SIGKILL)

    def nodes(self) -> dict[str, int]:
        found: dict[str, int] = {}
        for pid in children(self.keeper.pid):
            with suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                found |= {Path(it).stem: pid for it in words if it.endswith(".toml")}
        return found

    def confine(self, cores: list[int]) -> None:
        for pid in (self.link.pid, self.keeper.pid, *self.nodes().values()):
            confine(pid, cores)

    def sample(self) -> Json:
        nodes = self.nodes()
        return {
            "offered": self.board.offered().tolist(),
            "dropped": self.board.dropped().tolist(),
            "resent": self.thread.submit(resent_segments).result(),
            "cpu_s": {node: cpu_s(pid) for node, pid in (nodes | {"link": self.link.pid}).items()},
            "leaders": [it for it in nodes if it.startswith("relay") and self.rig.leads(it)],
        }


class Rig:
    def __init__(self, options: argparse.Namespace, out: Path, processes: Processes) -> None:
        self.options, self.out, self.processes = options, out, processes
        self.folder, self.gate = out / "run", out / "gate"
        each, count = options.host_cores, options.hosts
        self.hosts = [
            Host(self, place + 1, options.cores[place * each :][:each]) for place in range(count)
        ]
        self.lost = [it for it in self.hosts if it.site == 0 and not options.no_loss]
        # The phones also get what the hosts that will be lost leave of theirs.
        shared = [core for it in self.hosts if it in self.lost for core in it.cores]
        self.fleet_cores: list[int] = options.cores[count * each :] + shared
        self.samples: list[Json] = []

    def lab(self, *words: str | Path) -> str:
        return subprocess.check_output([self.options.program, "remote", *words], text=True)

    def ports(self) -> dict[int, str]:
        roles = {}
        for path in (self.folder / "config").glob("*.toml"):
            config, role = tomllib.loads(path.read_text()), path.name[:5]
            roles[config["listen"]] = role
            for address in config.get("replicas", config).get("raft_addresses", []):
                roles[address] = "raft" if role == "relay" else "ledger"
        return {int(address.rpartition(":")[2]): role for address, role in roles.items()}

    def set_up(self) -> None:
        """Until the script begins, all run on all cores, with no limit."""
        options, script = self.options, self.out / "script.jsonl"
        script.write_text("".join(json.dumps(line) + "\n" for line in generate(options)))
        names = ",".join(it.address for it in self.hosts)
        print(self.lab("plan", script, "--out", self.folder, "--hosts", names), flush=True)
        enter_own_network()
        ip(f"address add {PHONES_ADDRESS}/32 dev lo")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for host in self.hosts:
            host.connect(self.ports())
        for host in self.hosts:
            host.start(options.cores)
        self.bring_leaders_home()
        remote, start = [options.program, "remote"], self.processes.start
        meeting = f"{RUN_ADDRESS}:6999"
        words = [*remote, "run", self.folder, "--listen", meeting, "--fleets", options.fleets]
        self.auditor = auditors_machine()
        words += ["--start-when", self.gate]
        self.run = self.auditor.submit(start, words, options.cores, self.log()).result()
        words = ["nice", "-n19", *remote, "fleet", self.folder, "--run", meeting, "--threads", 1]
        log = self.out / "fleet.log"
        self.fleet = [start(words, options.cores, log) for _ in range(options.fleets)]
        self.wait_for(f"waiting for {self.gate}")

    def bring_leaders_home(self) -> None:
        """The first election can go to another replica, which would hand over in mid-storm."""
        for _ in range(HOMING_TRIES):
            time.sleep(2)
            nodes = {node: pid for host in self.hosts for node, pid in host.nodes().items()}
            leaders = [it for it in nodes if it.startswith("relay") and self.leads(it)]
            away = [it for it in leaders if not it.endswith(".0")]
            if len(leaders) == self.options.relays and not away:
                return
            for node in away:
                os.kill(nodes[node], signal.SIGKILL)
        raise NoVerdictError("the relays' first replicas did not come to lead")

    def leads(self, node: str) -> bool:
        """By its log, as asking a node would cost its host CPU."""
        log = (self.folder / "logs" / f"{node}.log").read_text(errors="replace")
        ended = max(log.rfind(it) for it in ("no longer the leader", "is listening"))
        return log.rfind("serving as the leader") > ended

    def log(self) -> Path:
        return self.out / "run.log"

    def wait_for(self, words: str) -> None:
        give_up_at = time.monotonic() + PATIENCE_S
        while words not in (said := self.log().read_text()):
            if self.run.poll() is not None or time.monotonic() > give_up_at:
                raise NoVerdictError(f"the run broke down: {said[-600:]}")
            time.sleep(0.02)

    def confine_fleet(self, cores: list[int]) -> None:
        for pid in (os.getpid(), self.run.pid, *(it.pid for it in self.fleet)):
            confine(pid, cores)

    def set_speed(self, host: Host, share: float) -> None:
        """Its link needs its cores, and so slows with them."""
        left = share * (1 - self.options.stolen / 100)
        host.board.tell(round(self.options.limit * share), round(100 * (1 - left)))

    def lose_site(self) -> None:
        for host in self.lost:
            host.board.tell(0, 0)
        for host in self.lost:
            host.kill()
        self.lab("note", self.folder, "kill", *(it.address for it in self.lost))

    def restore_site(self) -> None:
        for host in self.lost:
            self.set_speed(host, 1)
            host.start(host.cores)
        self.lab("note", self.folder, "start", *(it.address for it in self.lost))

    def slow_down(self, share: float) -> None:
        for number in self.options.slow:
            self.set_speed(self.hosts[number - 1], share)

    def slow_relays(self) -> set[int]:
        nodes = (node for it in self.options.slow for node in self.hosts[it - 1].nodes())
        return {int(it[1]) for node in nodes if (it := re.match(r"relay-(\d+)", node))}

    def sample(self) -> None:
        phones = {"resent": resent_segments(), "cpu_s": sum(cpu_s(it.pid) for it in self.fleet)}
        self.samples.append({"hosts": [it.sample() for it in self.hosts], "phones": phones})
        with (self.out / "samples.jsonl").open("a") as file:
            print(json.dumps(self.samples[-1]), file=file)

    def play(self) -> None:
        options = self.options
        steps: list[tuple[float, Callable[[], None]]] = [
            (second, self.sample) for second in range(0, options.seconds + 1, SAMPLE_S)
        ]
        steps += [
            (SLOW_AT_S, lambda: self.slow_down(options.slow_share)),
            (SLOW_AT_S + options.slow_s, lambda: self.slow_down(1)),
        ]
        if self.lost:
            steps += [(LOSS_AT_S, self.lose_site), (options.back_at, self.restore_site)]
        self.confine_fleet(self.fleet_cores)
        for host in self.hosts:
            host.confine(host.cores)
            self.set_speed(host, 1)
        self.gate.touch()
        self.wait_for("playing")
        began = time.monotonic()
        for second, step in sorted(steps, key=lambda it: it[0]):
            time.sleep(max(0, began + second - time.monotonic()))
            step()

    def longest_lag_ms(self) -> int:
        """Not that of the first line, which has some of the set-up."""
        lags = re.findall(r"up to (\d+) ms late", self.log().read_text().partition("playing")[2])
        return max(map(int, lags[1:]), default=0)

    def drain(self) -> Json:
        self.confine_fleet(self.options.cores)
        for host in self.hosts:
            host.board.tell(NO_LIMIT, 0)
            host.confine(self.options.cores)
        with suppress(subprocess.TimeoutExpired):
            self.run.wait(PATIENCE_S)
        if self.run.poll() not in (0, 1):
            raise NoVerdictError(f"the run broke down: {self.log().read_text()[-600:]}")
        report: Json = json.loads((self.folder / "report.json").read_text())
        return report
