"""Judges what the callers of the chain's replicas were told."""

import bisect
import collections
import itertools
from typing import Any

from verdict import Verdict

Line = dict[str, Any]


class ChainJudge:
    def __init__(self, record: dict[str, Any], verdict: Verdict) -> None:
        self.record, self.verdict = record, verdict

    def judge(self) -> None:
        self.check_tips()
        self.check_blocks()
        if self.record.get("is_whole"):
            self.check_grants()
        for fault in self.record["faults"]:
            self.verdict.check("P24", not fault["trouble"], "a node did not mend", str(fault))
        counts = (f"{len(self.record[key])} {key}" for key in ("faults", "tips", "grants"))
        self.verdict.notes.append(", ".join(counts))

    def check_tips(self) -> None:
        """A reorg keeps the height, so no tip is below one that anybody has heard."""
        heard = sorted(self.record["tips"] + self.record["blocks"], key=lambda line: line["end"])
        ends = [line["end"] for line in heard]
        highest = [0, *itertools.accumulate((line["height"] for line in heard), max)]
        for tip in self.record["tips"]:
            least = highest[bisect.bisect_left(ends, tip["start"])]
            self.verdict.check("P35", tip["height"] >= least, "a stale tip", f"{tip} after {least}")

    def check_blocks(self) -> None:
        """Each height has one block between two reorgs of it, and each block has one content."""
        heard: dict[int, list[Line]] = collections.defaultdict(list)
        end = self.record["faults"][-1]["end"]
        last = self.record["final"] if self.record.get("is_whole") else []
        final = [block | {"start": end, "end": end} for block in last]
        for line in self.record["tips"] + self.record["blocks"] + final:
            heard[line["height"]].append(line)
        for height, lines in heard.items():
            reorgs = [it for it in self.record["reorgs"] if it["above"] < height <= it["top"]]
            eras: dict[int, dict[str, Line]] = collections.defaultdict(dict)
            contents: dict[str, set[str]] = collections.defaultdict(set)
            for line in lines:
                era = sum(it["end"] < line["start"] for it in reorgs)
                if era == sum(it["start"] <= line["end"] for it in reorgs):
                    eras[era].setdefault(line["hash"], line)
                contents[line["hash"]] |= {line["contents"]} if "contents" in line else set()
            self.verdict.check(
                "P35",
                all(len(it) == 1 for it in eras.values()) and len(contents) <= len(reorgs) + 1,
                "a block was undone",
                str([list(it.values()) for it in eras.values()]),
            )
            self.verdict.check(
                "P35",
                all(len(it) <= 1 for it in contents.values()),
                "a block's transactions changed",
                f"at {height}: {dict(contents)}",
            )
            for era, reorg in enumerate(reorgs):
                is_back = reorg["is_answered"] and eras[era].keys() & eras[era + 1].keys()
                self.verdict.check("P35", not is_back, "a reorg was undone", f"{height}: {reorg}")

    def check_grants(self) -> None:
        minted = collections.Counter(self.record["minted"])
        for grant in self.record["grants"]:
            self.verdict.check(
                "P35",
                grant["is_answered"] <= minted[grant["id"]] <= 1,
                "a grant was not mined once",
                f"{grant} is in {minted[grant['id']]} blocks",
            )
