"""The promises of promises.md, and what a run has shown about each."""

import collections
from dataclasses import dataclass, field

PROMISES = {
    "P0": "a fleet plays its script, within 5 s",
    "P1": "one outcome: delivered once, or refunded by the expiry",
    "P2": "what a relay has acknowledged survives",
    "P3": "paid within 30 s; refused past the cutoff",
    "P4": "a breach is penalized within the window",
    "P5": "relays and towers learn no secret",
    "P6": "late or repeated releases neither pay twice nor strand",
    "P7": "a breach larger than a block is penalized whole",
    "P8": "no mass closes; every close has a cause",
    "P9": "nobody steals: balances follow from payments",
    "P10": "the expiry is as asked",
    "P11": "an awake payer hears within 30 s",
    "P12": "a payment's status tells the truth",
    "P13": "after a close, a new channel opens",
    "P14": "exit codes and JSON",
    "P15": "commands are safe to repeat",
    "P16": "the history adds up",
    "P17": "events miss nothing",
    "P18": "a sync that succeeds has collected all",
    "P19": "one writer",
    "P20": "a restore brings the money back",
    "P21": "a handover keeps everything, with no close",
    "P22": "withdraw and leave do what they say",
    "P23": "wallet files are encrypted",
    "P24": "nodes mend an old, empty or damaged disk",
    "P25": "a rolling restart stops no payment",
    "P26": "groups and relays are added and retired under load",
    "P27": "a relay whose disks are all old halts",
    "P28": "newer or altered formats are refused",
    "P29": "older releases' data opens whole",
    "P30": "limits on input",
    "P31": "failover times, round trips and the dashboard",
    "P32": "a payment that is only held is back at its cutoff, also after a close",
    "P33": "a pair of replicas serves on, through a restart of either",
    "P34": "the loss of one site stops no payment",
    "P35": "the chain's replicas undo no block, and give no stale tip",
    "P36": "keys are replaced while payments go on, also if that is cut short",
    "P37": "the daemon pays each key once, within its token's limit",
    "P38": "the daemon's events and webhooks miss nothing",
    "P39": "what is cancelled, or has waited too long, is never paid",
    "P40": "a ticket counts once, and what is accepted arrives",
    "P41": "an order is paid at most once, and its state is true",
    "P42": "refunds never exceed the sale",
    "P43": "statements add up, and past days stay",
    "P44": "notes count once, within the cap, and arrive",
    "Q8": "an equal order with no id is a repeat",
    "Q12": "--wait bounds the time online",
    "Q14": "a restored wallet pays no order that it cannot know",
    "Q15": "a restore in place keeps the history",
    "Q16": "a deposit calls a leave off",
    "Q20": "accepted money ends as received or missed",
    "Q24": "a buyer never submits a cancelled sale",
    "Q25": "a sale's notes are linked",
    "Q28": "a backup has the history, and nothing else",
    "Q29": "the daemon tells a new call from a repeat",
    "Q31": "a token keeps to its rights and limits",
    "Q35": "a batch is checked before it pays",
    "Q36": "a sheet's amounts are read as they are meant",
    "Q37": "a restored wallet knows paid keys without its office",
    "Q50": "an operator's unsafe steps are refused",
    "Q57": "the books reconcile",
    "Q58": "an operator's withdrawal pays once, and keeps held sums",
    "Q59": "status tells of a problem",
    "Q60": "an operator can look a payment up",
    "Q66": "a refusal means that no money has moved",
    "Q70": "a number is paid to its owner",
    "Q71": "a pass's limits hold, and stop nothing that fits",
    "Q72": "a suspended wallet gets nothing new, and can withdraw",
}


@dataclass
class Verdict:
    checks: collections.Counter[str] = field(default_factory=collections.Counter)
    # By promise, kind, and the limit in the documents that excuses it, if any.
    findings: dict[tuple[str, str, str], list[str]] = field(default_factory=dict)
    notes: list[str] = field(default_factory=list)
    part: str = ""

    def broke(self, promise: str, kind: str, example: str, excuse: str = "") -> None:
        self.findings.setdefault((promise, kind, excuse), []).append(f"{self.part}: {example}")

    def check(self, promise: str, holds: object, kind: str, example: str, excuse: str = "") -> bool:
        self.checks[promise] += 1
        if not holds:
            self.broke(promise, kind, example, excuse)
        return bool(holds)

    def add(self, other: "Verdict") -> None:
        self.checks += other.checks
        self.notes += [f"{other.part}: {note}" for note in other.notes]
        for key, examples in other.findings.items():
            self.findings.setdefault(key, []).extend(examples)

    def unexcused(self, promise: str, kind: str) -> int:
        return len(self.findings.get((promise, kind, ""), []))

    def report(self, shown: int) -> str:
        lines = []
        for promise, title in PROMISES.items():
            found = sorted(
                (key[2], key[1], examples)
                for key, examples in self.findings.items()
                if key[0] == promise
            )
            plain = sum(len(examples) for excuse, _, examples in found if not excuse)
            excused = sum(len(examples) for excuse, _, examples in found if excuse)
            state = "BROKEN" if found else "held" if self.checks[promise] else "not exercised"
            counts = f"{self.checks[promise]} checks" if self.checks[promise] else ""
            counts += (
                f"; {plain} with no excuse, {excused} that only the docs excuse" if found else ""
            )
            lines.append(f"{promise:<4}{state:<15}{title}" + (f" ({counts})" if counts else ""))
            for excuse, kind, examples in found:
                lines.append(
                    f"      {len(examples)} x {kind}: "
                    + (f"only the docs excuse it: {excuse}" if excuse else "NO EXCUSE")
                )
                lines += [f"          {example[:420]}" for example in examples[:shown]]
        return "\n".join(lines)
