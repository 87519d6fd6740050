#!/usr/bin/env python3
"""A relay whose three replicas share one core is offered three times what it can carry.

A first run finds its best rate. The second passes if it keeps 90% of that while it has a backlog,
if waits are normal within 10 s of the backlog's end, and if the other relay's own payments are not
held up. It takes four minutes, and needs six idle cores. OUT is a new folder for the runs.
"""

import argparse
import json
import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from busy_machine import threads_of

# Relay 0 has the even phones. The first phones only pay, and each of the others wakes once.
PAYERS = 2000
PAYMENTS_A_WAKE = 3
BYSTANDERS_A_SECOND = 10
AWAKE_S = 40
RAMP = list(range(100, 1700, 32))
CALM_S, BURST_S, AFTER_S = 10, 10, 55
CALM_SHARE, BURST_SHARE = 0.25, 3
WINDOW_S = 5
LEAST_KEPT = 0.9
RECOVERY_S = 10
NORMAL_MS = 2500  # A wake takes four round trips of 300 ms.


@dataclass
class Wait:
    relays: tuple[int, int]  # The payer's and the payee's.
    woke_ms: int
    paid_ms: float


def script(rates: list[int]) -> list[dict[str, Any]]:
    """`rates` has the payments that relay 0's phones wake to in each second."""
    held: list[dict[str, Any]] = []
    timed: list[dict[str, Any]] = []
    unused, end_ms = [PAYERS, PAYERS + 1], len(rates) * 1000
    for second, rate in enumerate(rates):
        for relay, wakes in enumerate([rate // PAYMENTS_A_WAKE, BYSTANDERS_A_SECOND]):
            for wake in range(wakes):
                phone, at_ms = unused[relay], second * 1000 + wake * 1000 // wakes
                unused[relay] += 2
                timed.append({"t": at_ms, "op": "wake", "phone": phone})
                timed.append({"t": at_ms + AWAKE_S * 1000, "op": "sleep", "phone": phone})
                for number in range(len(held), len(held) + PAYMENTS_A_WAKE):
                    ends = {"from": number % PAYERS, "to": phone}
                    held.append({"t": -1, "op": "pay", "id": number + 1, "amount": 100} | ends)
    world = {"phones": max(unused), "relays": 2, "towers": 3, "margins": "long", "rtt_ms": 300}
    timed = sorted((it for it in timed if it["t"] < end_ms), key=lambda it: it["t"])
    return [{"world": world}, *held, *timed, {"t": end_ms, "op": "end"}]


def play(program: str, out: Path, core: int, rates: list[int]) -> list[Wait]:
    lines, path = script(rates), out.with_suffix(".jsonl")
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    command = [program, "run", str(path), "--out", str(out)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as run:
        if not any(line.startswith("playing") for line in run.stderr or []):
            raise SystemExit(f"the run did not begin; see {out}")
        for config in out.glob("config/relay-0.*.toml"):
            for thread in threads_of(config):
                os.sched_setaffinity(thread, {core})
        run.communicate()
    events = map(json.loads, (out / "history.jsonl").read_text().splitlines())
    paid = {it["id"]: it["t"] for it in events if it.get("ev") == "received"}
    woke = {it["phone"]: it["t"] for it in lines if it.get("op") == "wake"}
    return [
        Wait((it["from"] % 2, it["to"] % 2), woke[it["to"]], paid.get(it["id"], float("inf")))
        for it in lines
        if it.get("op") == "pay"
    ]


def rate_between(waits: list[Wait], from_s: float, until_s: float) -> float:
    paid = (it.relays[1] == 0 and from_s <= it.paid_ms / 1000 < until_s for it in waits)
    return sum(paid) / (until_s - from_s)


def p99(waits: list[Wait]) -> float:
    times = sorted(it.paid_ms - it.woke_ms for it in waits)
    return times[len(times) * 99 // 100] if times else float("inf")


def judge(waits: list[Wait], best: int, report: dict[str, Any]) -> bool:
    own, end_s = [it for it in waits if it.relays[1] == 0], CALM_S + BURST_S + AFTER_S

    def has_backlog(second: int) -> bool:
        """More than a second's work is overdue."""
        return sum(it.woke_ms + NORMAL_MS < second * 1000 < it.paid_ms for it in own) > best

    cleared_s = next((s for s in range(CALM_S + BURST_S, end_s) if not has_backlog(s)), end_s)
    kept = rate_between(waits, CALM_S + NORMAL_MS / 1000, cleared_s) / best
    after = p99([it for it in own if cleared_s + RECOVERY_S <= it.woke_ms / 1000 < end_s - 3])
    others = [it for it in waits if CALM_S <= it.woke_ms / 1000 < min(cleared_s, end_s - 3)]
    through, beside = (p99([it for it in others if it.relays == (payer, 1)]) for payer in (0, 1))
    print(f"kept {kept:.0%} of {best} a second, until the backlog ended at {cleared_s} s")
    arriving = rate_between(waits, CALM_S + NORMAL_MS / 1000, CALM_S + BURST_S) / best
    print(f"of that, {arriving:.0%} while the phones were still arriving")
    print(f"p99 from {RECOVERY_S} s later: {after} ms; missed {report['missed']}")
    print(f"p99 at the other relay: {beside} ms, and {through} ms from the busy one's payers")
    return not report["violations"] and kept >= LEAST_KEPT and max(after, beside) <= NORMAL_MS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of tallyfern")
    parser.add_argument("out", metavar="OUT", type=Path)
    parser.add_argument("--best", type=int, help="payments a second, in place of the first run")
    arguments = parser.parse_args()
    program, out, best = arguments.program, arguments.out.resolve(), arguments.best
    out.mkdir(parents=True)
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    if not best:
        ramp = play(program, out / "ramp", core, RAMP)
        windows = range(len(RAMP) - WINDOW_S + 1)
        best = int(max(rate_between(ramp, second, second + WINDOW_S) for second in windows))
    calm, burst = int(best * CALM_SHARE), best * BURST_SHARE
    rates = [calm] * CALM_S + [burst] * BURST_S + [calm] * AFTER_S
    waits = play(program, out / "burst", core, rates)
    return int(not judge(waits, best, json.loads((out / "burst" / "report.json").read_text())))


if __name__ == "__main__":
    sys.exit(main())
