#!/usr/bin/env python3
"""Plays one short script with each program in turn, and prints the waits of each kind of wake.

The servers lie in three sites 20 ms apart, and each phone has a round trip of 300 ms.
"""

import argparse
import bisect
import json
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from fold import folded

Line = dict[str, Any]
WORLD = "--relays 3 --towers 8 --sites 3 --site-rtt-ms 20 --rtt-ms 300 --merchants 1"
# The generator's merchants are the first phones.
MERCHANT = 0
NAP_MS = (9000, 14000)
WARM_MS = 4000


def generate(program: Path, options: str, seconds: int) -> list[Line]:
    words = f"generate {WORLD} --seconds {seconds} {options}".split()
    text = subprocess.check_output([program, *words]).decode()
    return [json.loads(it) for it in folded(text.splitlines)]


def with_events(lines: list[Line], events: list[Line]) -> list[Line]:
    return [lines[0], *sorted(events, key=lambda it: it["t"]), lines[-1]]


def script(program: Path, shape: str, more: str) -> list[Line]:
    if shape == "calm":
        return generate(program, f"--phones 6000 --cycle-s 144 --rate 225 {more}", 24)
    if shape == "nap":
        options = f"--phones 3000 --cycle-s 72 --rate 320 --merchant-share 0.96 --held 0 {more}"
        lines = generate(program, options, 20)
        naps = zip((0, *NAP_MS), ("wake", "sleep", "wake"), strict=True)
        events = [it for it in lines[1:-1] if it.get("phone") != MERCHANT]
        return with_events(
            lines, [{"t": t, "op": op, "phone": MERCHANT} for t, op in naps] + events
        )
    count = int(shape.removeprefix("outbox-"))
    lines = generate(program, f"--phones 100 --rate 1 --held 0 {more}", 14 + count // 500)
    lines[0]["world"].update(phones=100, phone_balance=10_000_000)
    events = [{"t": t, "op": op, "phone": 1} for t, op in [(0, "wake"), (2000, "sleep")]]
    for number in range(count):
        order = {"id": number + 1, "from": 1, "to": 2 + number % 98, "amount": 500}
        events.append({"t": 3000, "op": "pay", **order})
    return with_events(lines, [*events, {"t": 8000, "op": "wake", "phone": 1}])


def waits(lines: list[Line], history: list[Line]) -> Iterator[tuple[str, int]]:
    """Each wait with its kind. Those of the first seconds and of the drain are left out."""
    pays = {it["id"]: it for it in lines if it.get("op") == "pay"}
    wakes: dict[int, list[int]] = defaultdict(list)
    for event in sorted((it for it in history if it["ev"] == "online"), key=lambda it: it["t"]):
        wakes[event["phone"]].append(event["t"])

    def times(kind: str, party: str) -> Iterator[tuple[int, int, tuple[int, int]]]:
        for event in (it for it in history if it["ev"] == kind and it["id"] in pays):
            phone = pays[event["id"]][party]
            if place := bisect.bisect_right(wakes[phone], event["t"]):
                yield event["id"], event["t"], (phone, wakes[phone][place - 1])

    def counts(began: int, ended: int) -> bool:
        return began >= WARM_MS and ended < lines[-1]["t"]

    saved = {it["id"]: it["t"] for it in history if it["ev"] == "saved"}
    outboxes = Counter(wake for key, _, wake in times("saved", "from") if pays[key]["t"] < wake[1])
    mail = {wake for key, _, wake in times("received", "to") if saved.get(key, 0) <= wake[1]}
    for key, t, wake in times("saved", "from"):
        kind = "an outbox and letters" if wake in mail else "an outbox alone"
        if counts(began := max(wake[1], pays[key]["t"]), t):
            yield f"saved, {kind if began == wake[1] else 'a tap while awake'}", t - began
    for key, t, wake in times("received", "to"):
        kind = "letters and an outbox" if wake in outboxes else "letters alone"
        if counts(began := max(wake[1], saved.get(key, 0)), t):
            kind = kind if began == wake[1] else "while awake"
            if wake[0] == MERCHANT:
                kind = "the merchant's backlog" if began == wake[1] else "the merchant"
            yield f"paid, {kind}", t - began


def play(program: Path, lines: list[Line], folder: Path | None) -> None:
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        path, out = Path(scratch, "script.jsonl"), Path(scratch, "run")
        path.write_text("".join(f"{json.dumps(it)}\n" for it in lines))
        run = subprocess.run([program, "run", path, "--out", out], capture_output=True, text=True)
        if not (out / "report.json").exists():
            raise SystemExit(f"{run.stdout}{run.stderr}{program}: the run has no verdict")
        report = json.loads((out / "report.json").read_text())
        history = [json.loads(it) for it in (out / "history.jsonl").read_text().splitlines()]
    print(f"{program}: {report['violations']} violations, {report['missed']} missed")
    if claims := report["servers"].get("claims"):
        print(f"  batches of claims: {claims}")
    kinds = defaultdict(list)
    for kind, ms in waits(lines, history):
        kinds[kind].append(ms)
    for kind, all_ms in sorted(kinds.items()):
        all_ms.sort()
        p50, p90, p99 = (all_ms[len(all_ms) * it // 100] for it in (50, 90, 99))
        print(f"  {kind:32} p50 {p50:5}  p90 {p90:5}  p99 {p99:5}  of {len(all_ms)}", flush=True)


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("shape", choices=["calm", "nap", "outbox-60", "outbox-5000"])
    cli.add_argument("programs", type=Path, nargs="+", help="the last one writes the script")
    cli.add_argument("--generate", default="", help="further options, such as '--seed 7'")
    cli.add_argument("--folder", type=Path, help="for the nodes' disks")
    args = cli.parse_args()
    lines = script(args.programs[-1].resolve(), args.shape, args.generate)
    for program in args.programs:
        play(program.resolve(), lines, args.folder)


if __name__ == "__main__":
    main()
