#!/usr/bin/env python3
"""Compares programs by their servers' CPU for a delivered payment.

All play the script at once and on the same cores, and are measured over the same seconds. So other
work on the machine costs them alike, and their ratio is steady where their own figures are not.
"""

import argparse
import contextlib
import ctypes
import json
import os
import statistics
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from lab_run import FLEET, LabRun, cores, playing, read, summary, threads

SERVERS = ("leader logic", "leader raft", "leader other", "follower", "tower")
ROLES = (*SERVERS, "chain", FLEET)
MIN_WINDOW_S = 10
LIBC = ctypes.CDLL(None)


@dataclass(frozen=True)
class Spent:
    """A process's nanoseconds on a core. A relay's logic runs on its first thread."""

    all: int
    logic: int
    raft: int

    @classmethod
    def by(cls, pid: int) -> "Spent":
        def on_core(thread: Path) -> int:
            return int((read(thread / "schedstat") or "0").split()[0])

        # Unlike the sum over its threads, the process's clock has those that have ended.
        clock = ctypes.c_int()
        if LIBC.clock_getcpuclockid(pid, ctypes.byref(clock)):
            sys.exit("a node ended while it was measured; use a script with no faults")
        raft = sum(on_core(it) for it in threads(pid) if read(it / "comm") == "replica\n")
        logic = on_core(Path(f"/proc/{pid}/task/{pid}"))
        return cls(time.clock_gettime_ns(clock.value), logic, raft)

    def __sub__(self, before: "Spent") -> "Spent":
        return Spent(self.all - before.all, self.logic - before.logic, self.raft - before.raft)


def by_role(spent: list[tuple[str, Spent]]) -> Counter[str]:
    roles: Counter[str] = Counter()
    relays = defaultdict(list)
    for name, it in spent:
        if name.startswith("relay"):
            relays[name.split(".")[0]].append(it)
        else:
            roles[next(role for role in ROLES if name.startswith(role))] += it.all
    for replicas in relays.values():
        *followers, leader = sorted(replicas, key=lambda it: it.logic)
        roles["follower"] += sum(it.all for it in followers)
        roles["leader logic"] += leader.logic
        roles["leader raft"] += leader.raft
        roles["leader other"] += leader.all - leader.logic - leader.raft
    return roles


def compare(runs: list[LabRun], warm_up_s: float, script_s: float) -> list[float]:
    """Prints a line for each run, and gives its servers' microseconds for a payment."""
    began = [run.began() for run in runs]
    start, end = max(began) + warm_up_s, min(began) + script_s - 1
    if end - start < MIN_WINDOW_S:
        sys.exit(f"the runs play together for only {end - start:.0f} s; use a longer script")
    for run in runs:
        run.check_groups()
    time.sleep(max(0, start - time.monotonic()))
    nodes = [run.children() for run in runs]
    before = {pid: Spent.by(pid) for pids in nodes for pid in pids}
    time.sleep(max(0, end - time.monotonic()))
    spent = {pid: Spent.by(pid) - then for pid, then in before.items()}

    totals = []
    for run, names in zip(runs, nodes, strict=True):
        report = run.report()
        paid = run.received_between(start, end) or sys.exit(f"{run.program} paid nobody")
        roles = by_role([(name, spent[pid]) for pid, name in names.items()])
        each_us = {role: roles[role] / 1000 / paid for role in ROLES}
        totals.append(sum(each_us[role] for role in SERVERS))
        print(f"{run.program}: {totals[-1]:.0f} µs at {paid / (end - start):.0f} a second")
        print("  " + ", ".join(f"{role} {us:.0f}" for role, us in each_us.items()))
        print("  " + summary(report), flush=True)
        if report["violations"]:
            sys.exit(f"{run.program} broke a promise, so its figure does not count")
    return totals


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("script", type=Path)
    cli.add_argument("programs", type=Path, nargs="+", help="the first is the baseline")
    cli.add_argument("--cores", type=cores, default=os.sched_getaffinity(0), help="such as 0-9")
    cli.add_argument("--warm-up-s", type=float, default=12)
    cli.add_argument("--rounds", type=int, default=1)
    cli.add_argument("--dir", type=Path, help="where the nodes keep their data")
    args = cli.parse_args()

    os.sched_setaffinity(0, args.cores)
    script_s = json.loads(args.script.read_text().splitlines()[-1])["t"] / 1000
    rounds = []
    for _ in range(args.rounds):
        with contextlib.ExitStack() as stack:
            runs = [stack.enter_context(playing(it, args.script, args.dir)) for it in args.programs]
            rounds.append(compare(runs, args.warm_up_s, script_s))
    for place, program in enumerate(args.programs[1:], 1):
        gains = [totals[place] / totals[0] - 1 for totals in rounds]
        each = "; ".join(f"{gain:+.1%}" for gain in gains)
        print(f"{program}: {statistics.mean(gains):+.1%} ({each})")


if __name__ == "__main__":
    main()
