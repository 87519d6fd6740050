#!/usr/bin/env python3
"""The network carries only so many packets a second, and for a while far fewer.

Phones and servers share one queue, which drops what it cannot hold. The run passes if waits are
normal again soon after the squeeze. It takes three minutes, in a network of its own, and needs
`ip` and `tc`. OUT is a new folder for the run.

With `--trouble chain` or `towers`, the budget stays and those servers stand still instead. What
waiting phones then send must not swamp the network.
"""

import argparse
import ctypes
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple

# As in the headline's storm, 90 phones are awake for each that wakes in a second.
IDLE_PHONES, WAKES_A_SECOND, PAYMENTS_A_WAKE = 7200, 80, 2
GATHER_S, CALM_S, END_S = 20, 15, 125
TROUBLE_AT_S = GATHER_S + CALM_S
QUEUE_S = 0.2
STEP_S = 5
RECOVERY_S = 10
NORMAL_MS = 2500  # A wake takes four round trips of 300 ms.
# The kernel limits bytes, so each packet is charged this many, whatever its size.
PACKET_BYTES = 10_000
NEW_USER_AND_NETWORK = 0x1000_0000 | 0x4000_0000


class Packets(NamedTuple):
    offered: int
    datagrams: int
    dropped: int


class Trouble(NamedTuple):
    relief_s: int
    paused: list[str]
    # The budget meanwhile, over the calm rate, if it is less than the usual one.
    squeezed_share: float | None = None


TROUBLES = {
    "squeeze": Trouble(TROUBLE_AT_S + 20, [], 0.25),
    # Longer than a phone with no height waits before it reads the chain.
    "chain": Trouble(TROUBLE_AT_S + 35, ["chain"]),
    # Each group keeps two, which give a height and take no claim.
    "towers": Trouble(
        TROUBLE_AT_S + 20, [f"tower-{it}" for it in (0, 1, 2, 5, 6, 7, 10, 11, 14, 15)]
    ),
}


def script(trouble: Trouble) -> list[dict[str, Any]]:
    timed: list[dict[str, Any]] = [
        {"t": phone * GATHER_S * 1000 // IDLE_PHONES, "op": "wake", "phone": phone}
        for phone in range(IDLE_PHONES)
    ]
    held: list[dict[str, Any]] = []
    for wake in range((END_S - GATHER_S - STEP_S) * WAKES_A_SECOND):
        at_ms, phone = GATHER_S * 1000 + wake * 1000 // WAKES_A_SECOND, IDLE_PHONES + wake
        timed += [
            {"t": at_ms, "op": "wake", "phone": phone},
            {"t": at_ms, "op": "sleep", "phone": wake},
        ]
        for number in range(len(held), len(held) + PAYMENTS_A_WAKE):
            ends = {"from": number % IDLE_PHONES, "to": phone}
            held.append({"t": -1, "op": "pay", "id": number + 1, "amount": 100} | ends)
    for op, second in (("pause", TROUBLE_AT_S), ("resume", trouble.relief_s)):
        timed += [{"t": second * 1000, "op": op, "node": node} for node in trouble.paused]
    timed.sort(key=lambda line: line["t"])
    world = {"phones": phone + 1, "relays": 2, "towers": 18, "margins": "long", "rtt_ms": 300}
    return [{"world": world}, *held, *timed, {"t": END_S * 1000, "op": "end"}]


def enter_own_network() -> None:
    user, group = os.getuid(), os.getgid()
    if ctypes.CDLL(None).unshare(NEW_USER_AND_NETWORK):
        raise SystemExit("this user may not make user and network namespaces")
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"0 {user} 1")
    Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def tc(words: str) -> str:
    return subprocess.run(
        ["tc", *words.split()], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def limit(budget: float) -> None:
    rate, burst = int(budget * PACKET_BYTES), 50 * PACKET_BYTES
    bucket = f"rate {rate}bps burst {burst} limit {burst} mpu {PACKET_BYTES}"
    tc(f"qdisc replace dev lo root handle 1: tbf {bucket}")
    # It drops its oldest packet. A sender would be told of the loss of its newest.
    queue = f"pfifo_head_drop limit {int(budget * QUEUE_S)}"
    tc(f"qdisc replace dev lo parent 1:1 handle 2: {queue}")


def packets_so_far() -> Packets:
    queue = json.loads(tc("-s -j qdisc show dev lo"))[-1]
    rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    names, values = (row for row in rows if row[0] == "Udp:")
    datagrams = int(values[names.index("OutDatagrams")])
    return Packets(queue["packets"] + queue["drops"], datagrams, queue["drops"])


def packets_a_second() -> Packets:
    before = packets_so_far()
    time.sleep(STEP_S)
    pairs = zip(packets_so_far(), before, strict=True)
    return Packets(*((now - then) // STEP_S for now, then in pairs))


def squeeze(trouble: Trouble, headroom: float) -> dict[int, Packets]:
    counts: dict[int, Packets] = {}
    limit(400_000)
    for second in range(0, END_S, STEP_S):
        if second in (TROUBLE_AT_S, trouble.relief_s):
            calm = counts[TROUBLE_AT_S - STEP_S].offered
            share = trouble.squeezed_share if second == TROUBLE_AT_S else None
            limit(calm * (share or headroom))
        counts[second] = packets_a_second()
    tc("qdisc del dev lo root")
    return counts


def judge(
    lines: list[dict[str, Any]], out: Path, counts: dict[int, Packets], relief_s: int
) -> bool:
    # A run that breaks down leaves its history in shares.
    parts = [out / "history.jsonl", *out.glob("shares/*.jsonl")]
    events = (json.loads(line) for part in parts for line in part.read_text().splitlines())
    paid = {it["id"]: it["t"] for it in events if it.get("ev") == "received"}
    woke = {it["phone"]: it["t"] for it in lines if it.get("op") == "wake"}
    pays = [it for it in lines if it.get("op") == "pay"]
    waits = [(woke[it["to"]], paid.get(it["id"], float("inf"))) for it in pays]

    def overdue(second: int) -> int:
        return sum(woke_ms + NORMAL_MS < second * 1000 < paid_ms for woke_ms, paid_ms in waits)

    def p99(from_s: int, until_s: int) -> float:
        times = sorted(end - start for start, end in waits if from_s <= start / 1000 < until_s)
        return float(times[len(times) * 99 // 100]) if times else float("inf")

    print("second  packets/s   UDP/s  dropped/s  paid/s  overdue  p99 of its wakes, ms")
    for second in range(GATHER_S, END_S - STEP_S, STEP_S):
        (offered, datagrams, dropped), until = counts[second], second + STEP_S
        rate = sum(second <= paid_ms / 1000 < until for _, paid_ms in waits) // STEP_S
        figures = f"{offered:10} {datagrams:7} {dropped:10} {rate:7} {overdue(until):8}"
        print(f"{second:6} {figures}  {p99(second, until):.0f}")
    a_seconds_work = WAKES_A_SECOND * PAYMENTS_A_WAKE
    cleared_s = next((s for s in range(relief_s, END_S) if overdue(s) < a_seconds_work), END_S)
    after = p99(cleared_s + RECOVERY_S, END_S)
    print(f"the backlog lasted {cleared_s - relief_s} of the {END_S - relief_s} s after the relief")
    print(f"p99 from {RECOVERY_S} s later: {after:.0f} ms")
    return after <= NORMAL_MS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of tallyfern")
    parser.add_argument("out", metavar="OUT", type=Path)
    parser.add_argument(
        "--headroom", type=float, default=1.5, help="the budget, over the calm rate"
    )
    parser.add_argument("--trouble", choices=TROUBLES, default="squeeze")
    arguments = parser.parse_args()
    trouble = TROUBLES[arguments.trouble]
    enter_own_network()
    out, lines = arguments.out.resolve(), script(trouble)
    out.mkdir(parents=True)
    (out / "script.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    command = [arguments.program, "run", str(out / "script.jsonl"), "--out", str(out / "run")]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as run:
        if not any(line.startswith(b"playing") for line in run.stderr or []):
            raise SystemExit(f"the run did not begin; see {out}")
        counts = squeeze(trouble, arguments.headroom)
        _, last_words = run.communicate()
    if run.returncode not in (0, 1):
        print(f"the run has no verdict: {last_words[-600:].decode(errors='replace')}")
    return int(not judge(lines, out / "run", counts, trouble.relief_s))


if __name__ == "__main__":
    sys.exit(main())
