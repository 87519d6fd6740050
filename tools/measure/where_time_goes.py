#!/usr/bin/env python3
"""Prints, for each phase of a run on several machines, who waited and what the servers did.

It reads the folder of `remote run`, and the servers' files from sample_host.py.
"""

import argparse
import bisect
import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

Line = dict[str, Any]
STEPS = ("door", "commit", "trunk", "towers", "splice", "phone")
KINDS = ("paid", "saved")
ROLES = {"leader": "leaders", "relay": "followers", "tower": "towers", "chain": "the chain"}


class Wait(NamedTuple):
    began_ms: int
    ms: int
    phone: int
    relay: int


class Host(NamedTuple):
    name: str
    samples: list[Line]


def lines(path: Path) -> Iterator[Line]:
    with path.open() as file:
        yield from map(json.loads, file)


def read_waits(run: Path) -> dict[str, list[Wait]]:
    """By the report's rule: from the start of coverage, or from when the payment was due."""
    script = lines(run / "script.jsonl")
    relays = next(script)["world"]["relays"]
    pays, end_ms = {}, 0
    for line in script:
        end_ms = line["t"]
        if line["op"] == "pay":
            pays[line["id"]] = (line["t"], line["from"], line["to"])
    wakes: dict[int, list[int]] = defaultdict(list)
    times: dict[str, dict[int, int]] = {"saved": {}, "received": {}}
    for line in lines(run / "history.jsonl"):
        if line["ev"] == "online":
            bisect.insort(wakes[line["phone"]], line["t"])
        elif line["ev"] in times and 0 <= line["t"] < end_ms:
            times[line["ev"]][line["id"]] = line["t"]

    def wait(phone: int, due_ms: int, ended_ms: int) -> Wait:
        woke_ms = wakes[phone][bisect.bisect_right(wakes[phone], ended_ms) - 1]
        began_ms = min(max(woke_ms, due_ms), ended_ms)
        return Wait(began_ms, ended_ms - began_ms, phone, phone % relays)

    def saved_ms(key: int) -> int:
        return times["saved"].get(key, end_ms if pays[key][0] >= 0 else 0)

    return {
        "paid": [wait(pays[key][2], saved_ms(key), t) for key, t in times["received"].items()],
        "saved": [wait(pays[key][1], pays[key][0], t) for key, t in times["saved"].items()],
    }


def ranks(values: Iterable[float], percents: Sequence[int]) -> str:
    ordered = sorted(values)
    places = (min(len(ordered) * it // 100, len(ordered) - 1) for it in percents)
    return "; ".join(f"{ordered[place]:,.0f}" for place in places) if ordered else "-"


def spent(host: Host, from_ms: int, until_ms: int) -> tuple[Counter[str], dict[int, int]]:
    """What the host did between two moments, and for how many samples it led each relay."""
    total: Counter[str] = Counter()
    led: Counter[int] = Counter()
    for before, after in itertools.pairwise(host.samples):
        if not from_ms <= before["unix_ms"] < after["unix_ms"] <= until_ms:
            continue
        total["s"] += (after["unix_ms"] - before["unix_ms"]) / 1000
        total.update({key: it - before["cpu_s"][key] for key, it in after["cpu_s"].items()})
        for device, count in after["packets"].items():
            total[f"by {device}"] += count - before["packets"].get(device, 0)
        for name, now in after["nodes"].items():
            then = before["nodes"].get(name, {})
            if then.get("pid") != now["pid"]:
                continue
            role = "leader" if "traffic" in now else name.replace(".", "-").split("-")[0]
            total[role] += now["user_s"] - then["user_s"] + now["system_s"] - then["system_s"]
            total["computing"] += now["user_s"] - then["user_s"]
            total["kernel"] += now["system_s"] - then["system_s"]
            if "traffic" in now and "traffic" in then and now["term"] == then["term"]:
                led[int(name.removeprefix("relay-").split(".")[0])] += 1
                total.update(steps(now))
                total.subtract(steps(then))
    return total, led


def steps(leader: Line) -> Counter[str]:
    total: Counter[str] = Counter()
    for kind in KINDS:
        total[kind] = sum(leader["traffic"][kind]["latencies"]["counts"])
        for holdup, ms in leader["traffic"][kind]["holdups"]:
            total[f"{kind} {holdup if isinstance(holdup, str) else next(iter(holdup))}"] += ms
    return total


def shares(total: Counter[str]) -> str:
    """Of the cores' time: the nodes' own code, their system calls, others, stolen, disk, idle."""
    busy = sum(total[it] for it in ("user", "nice", "system", "irq", "softirq"))
    nodes = [total["computing"], total["kernel"]]
    parts = [*nodes, busy - sum(nodes), total["steal"], total["iowait"], total["idle"]]
    return "; ".join(f"{100 * it / (sum(parts) or 1):.0f}" for it in parts)


def mean_steps(total: Counter[str], kind: str) -> str:
    return "; ".join(f"{total[f'{kind} {it}'] / (total[kind] or 1):,.0f}" for it in STEPS)


def row(*cells: object) -> None:
    print(f"| {' | '.join(map(str, cells))} |")


def print_phase(waits: dict[str, list[Wait]], hosts: list[Host], span: tuple[int, int]) -> None:
    seconds = (span[1] - span[0]) / 1000
    by_host = {host.name: spent(host, *span) for host in hosts}
    by_host = {name: it for name, it in by_host.items() if it[0]["s"]}
    heads = [f"{kind} p50; p99; longest" for kind in KINDS]
    cpu = "% computing; kernel; others; stolen; disk; idle"
    row("server", "leaders", *heads, cpu, f"paid: {'; '.join(STEPS)}")
    row(*["---"] * 6)
    leaders = {relay: name for name, (_, led) in by_host.items() for relay in led}
    for name, (_, led) in by_host.items():
        leaders |= {it: name for it in led if led[it] > by_host[leaders[it]][1][it]}
    everything: Counter[str] = Counter()
    for name, (total, _) in by_host.items():
        everything.update(total)
        own = [[it.ms for it in waits[kind] if leaders.get(it.relay) == name] for kind in KINDS]
        tails = [ranks(it, (50, 99, 100)) for it in own]
        row(name, Counter(leaders.values())[name], *tails, shares(total), mean_steps(total, "paid"))
    tails = [ranks((it.ms for it in waits[kind]), (50, 99, 100)) for kind in KINDS]
    row("all", len(leaders), *tails, shares(everything), mean_steps(everything, "paid"))

    def rate(key: str) -> float:
        return sum(total[key] / total["s"] for total, _ in by_host.values())

    print(f"\nCores: {', '.join(f'{name} {rate(it):.1f}' for it, name in ROLES.items())}.")
    devices = [key for key, count in everything.items() if key.startswith("by ") and count]
    print(f"Packets a second: {', '.join(f'{rate(it):,.0f} {it}' for it in devices)}.")
    print(f"Steps to save: {mean_steps(everything, 'saved')}.")
    for kind, all_waits in waits.items():
        slowest = sorted(all_waits, key=lambda it: -it.ms)[: len(all_waits) // 100]
        phones = Counter(it.phone for it in slowest).most_common(3)
        relays = Counter(it.relay for it in slowest).most_common(3)
        print(
            f"{len(all_waits) / seconds:,.0f} {kind} a second. Of the slowest {len(slowest):,},"
            f" the most by phone: {phones}; by relay: {relays}."
        )


def print_whole_run(waits: dict[str, list[Wait]], apart_ms: Sequence[int]) -> None:
    def overlaps(wait: Wait) -> bool:
        return wait.began_ms < apart_ms[1] and wait.began_ms + wait.ms > apart_ms[0]

    row("waits", "count", "p50; p90; p99; longest")
    row(*["---"] * 3)
    for kind, all_waits in waits.items():
        parts = {kind: all_waits}
        if apart_ms:
            parts[f"{kind}, apart"] = [it for it in all_waits if overlaps(it)]
            parts[f"{kind}, the others"] = [it for it in all_waits if not overlaps(it)]
        for name, part in parts.items():
            row(name, f"{len(part):,}", ranks((it.ms for it in part), (50, 90, 99, 100)))


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("run", type=Path)
    cli.add_argument("samples", type=Path, nargs="+", help="a file for each server")
    cli.add_argument("--at", type=int, nargs="+", required=True, help="the phases' ends, in s")
    cli.add_argument(
        "--apart",
        type=int,
        nargs=2,
        default=[],
        metavar="S",
        help="also give the whole run's waits without those that overlap this span",
    )
    args = cli.parse_args()
    tick = next(lines(args.run / "clock.jsonl"))
    start_ms = tick["unix_ms"] - tick["t"]
    hosts = [Host(path.stem, list(lines(path))) for path in args.samples]
    waits = read_waits(args.run)
    for from_s, until_s in itertools.pairwise([0, *args.at]):
        print(f"\n## Waits that began from {from_s} to {until_s} s\n")
        span = range(from_s * 1000, until_s * 1000)
        begun = {kind: [it for it in waits[kind] if it.began_ms in span] for kind in KINDS}
        print_phase(begun, hosts, (start_ms + span.start, start_ms + span.stop))
    print("\n## The whole run\n")
    print_whole_run(waits, [it * 1000 for it in args.apart])


if __name__ == "__main__":
    main()
