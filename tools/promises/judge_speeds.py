"""Judges the round trips and the failovers of the fleet `speeds` (P31)."""

import math

from judge_fleet import FleetJudge, Line

ROUND_TRIPS, SERVICE_MS, FAILOVER_MS = 4, 250, 1000


class SpeedsJudge(FleetJudge):
    def time_told(self, pay: Line, ev: str) -> float:
        return float(next((e["t"] for e in self.told[pay["id"]][ev]), math.inf))

    def judge(self) -> None:
        super().judge()
        for pay in (pay for pay in self.pays.values() if pay["t"] < 0):
            wake = self.wakes[pay["to"]][0]
            took = self.time_told(pay, "received") - wake["start"]
            is_quick = took <= ROUND_TRIPS * wake["rtt_ms"] + SERVICE_MS
            what = f"{took} ms at a round trip of {wake['rtt_ms']} ms; {self.story(pay)}"
            self.verdict.check("P31", is_quick, "a payee waited over four round trips", what)
        for fault in (e for e in self.of_kind["fault"] if e["op"] in ("kill", "pause")):
            later = (pay for pay in self.pays.values() if pay["t"] > fault["t"])
            took = min(self.time_told(pay, "saved") for pay in later) - fault["t"]
            what = f"the first payment after {fault} was saved in {took} ms"
            self.verdict.check("P31", took < FAILOVER_MS, "a failover took a second", what)
