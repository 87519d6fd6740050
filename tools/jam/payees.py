"""How long each payee waited, by the phones' own history."""

import json
import math
from collections import defaultdict
from itertools import islice
from pathlib import Path
from typing import NamedTuple

PROMISE_MS = 30_000


class Wait(NamedTuple):
    began_ms: float
    # Infinite if the script ended first.
    paid_ms: float

    def s_by(self, end_ms: int) -> float:
        return (min(self.paid_ms, end_ms) - self.began_ms) / 1000


def waits_until(end_ms: int, folder: Path) -> list[Wait]:
    """Of the payees that were awake until they were paid, for 30 s, or until the end."""
    # The fleet's shares of the history are merged only after the drain.
    parts = [folder / "history.jsonl", *folder.glob("shares/*.jsonl")]
    lines = (line for part in parts for line in part.open() if line.endswith("\n"))
    events = sorted(map(json.loads, lines), key=lambda it: it["t"])
    script = map(json.loads, (folder / "script.jsonl").open())
    pays = {it["id"]: it for it in script if it.get("op") == "pay"}
    stays: dict[int, list[list[float]]] = defaultdict(list)
    times: dict[str, dict[int, int]] = {"saved": {}, "received": {}}
    for event in (it for it in events if it["t"] < end_ms):
        if event["ev"] == "online":
            stays[event["phone"]].append([event["t"], math.inf])
        elif event["ev"] == "offline" and stays[event["phone"]]:
            stays[event["phone"]][-1][1] = event["t"]
        elif event["ev"] in times:
            times[event["ev"]][event["id"]] = event["t"]
    waits = []
    for number, saved_ms in times["saved"].items():
        pay, paid_ms = pays[number], times["received"].get(number, math.inf)
        if paid_ms == math.inf and ("expiry" in pay or "expires_at" in pay):
            continue  # Its cutoff may have come first.
        spans = ((max(start, saved_ms), end) for start, end in stays[pay["to"]])
        begun = (start for start, end in spans if end >= min(paid_ms, start + PROMISE_MS))
        waits += [Wait(start, paid_ms) for start in islice(begun, 1)]
    return waits
