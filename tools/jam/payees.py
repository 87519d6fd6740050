"""How long each payee and each payer waited, by the phones' own history."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from workload import Json

PROMISE_MS = 30_000


class Wait(NamedTuple):
    began_ms: float
    # Infinite if the script ended first.
    ended_ms: float
    # Those without which it cannot end.
    relays: frozenset[int]

    def s_by(self, end_ms: int) -> float:
        return (min(self.ended_ms, end_ms) - self.began_ms) / 1000


class History:
    """Its waits are of the phones that were awake until those ended, for 30 s, or until the end."""

    def __init__(self, end_ms: int, folder: Path) -> None:
        # The fleet's shares of the history are merged only after the drain.
        parts = [folder / "history.jsonl", *folder.glob("shares/*.jsonl")]
        lines = (line for part in parts for line in part.open() if line.endswith("\n"))
        events = sorted(map(json.loads, lines), key=lambda it: it["t"])
        first, *script = map(json.loads, (folder / "script.jsonl").open())
        self.relays: int = first["world"]["relays"]
        self.pays = {it["id"]: it for it in script if it.get("op") == "pay"}
        self.stays: dict[int, list[list[float]]] = defaultdict(list)
        self.times: dict[str, dict[int, int]] = {"saved": {}, "received": {}}
        for event in (it for it in events if it["t"] < end_ms):
            if event["ev"] == "online":
                self.stays[event["phone"]].append([event["t"], math.inf])
            elif event["ev"] == "offline" and self.stays[event["phone"]]:
                self.stays[event["phone"]][-1][1] = event["t"]
            elif event["ev"] in self.times:
                self.times[event["ev"]][event["id"]] = event["t"]

    def payees_waits(self) -> list[Wait]:
        dues = ((self.pays[number], ms) for number, ms in self.times["saved"].items())
        return [it for pay, ms in dues for it in self.wait(pay, ms, "received", ("to", "from"))]

    def payers_waits(self) -> list[Wait]:
        taps = (it for it in self.pays.values() if it["t"] >= 0)
        return [it for pay in taps for it in self.wait(pay, pay["t"], "saved", ("from",))]

    def wait(self, pay: Json, due_ms: int, end: str, parties: tuple[str, ...]) -> Iterator[Wait]:
        """One or none. The first of the parties waits."""
        ended_ms = self.times[end].get(pay["id"], math.inf)
        if ended_ms == math.inf and ("expiry" in pay or "expires_at" in pay):
            return  # Its cutoff may have come first.
        spans = ((max(start, due_ms), stop) for start, stop in self.stays[pay[parties[0]]])
        begun = (start for start, stop in spans if stop >= min(ended_ms, start + PROMISE_MS))
        relays = frozenset(pay[it] % self.relays for it in parties)
        yield from (Wait(start, ended_ms, relays) for start in islice(begun, 1))
