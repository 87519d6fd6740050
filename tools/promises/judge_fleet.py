"""Judges a fleet's record: its script, its history (docs/internals/scripts.md), and the chain's
transactions.
"""

import collections
import itertools
import math
from typing import Any

from verdict import Verdict

Line = dict[str, Any]
Span = tuple[float, float, str]
LIMIT_MS, RECOVERY_MS = 30_000, 10_000
LAG_MS, SKEW_MS = (
    5000,
    100,
)  # A later event makes it another script. Each process has its own clock.
# From the cutoff to the expiry, and from the cutoff to a draft's deadline.
MARGINS = {"short": (30, 8), "long": (1200, 25)}
OVERTIME = {"short": 0, "long": 30}  # From there to the payee's deadline.
BUDGET = 12_000  # A claim lock holds this, and its payments.
DEFAULTS = {
    "relays": 4,
    "towers": 8,
    "block_ms": 2000,
    "block_txs": 2000,
    "penalty_window": 1800,
    "margins": "short",
    "phone_balance": 1_000_000,
    "phone_inbound": 1_000_000,
    "rtt_ms": 0,
}
TRUNK_CLOSE = {"short": 9, "long": 138}  # Blocks before the expiry.
BACKLOGS = [
    (100, 8, 60),
    (1000, 64, 500),
    (3000, 8, 30),
    (3000, 64, 150),
    (3000, math.inf, 1000),
]  # docs/promises.md: ms, kbit/s, payments.


def adds_up(amounts: list[int], total: int) -> bool:
    """Whether some of the amounts, or none, make the total."""
    sums = 1
    for amount in amounts:
        sums = (sums | sums << amount) & ((2 << max(total, 0)) - 1)
    return total >= 0 and bool(sums >> total)


def tower_groups(towers: int) -> list[set[str]]:
    """As docs/internals/scripts.md gives them."""
    groups, fives = divmod(towers, 4)
    if fives <= groups:
        places = [group for group in range(groups) for _ in range(4 + (group < fives))]
    else:
        groups = max(towers // 3, 1)
        places = [n // 3 if n < 3 * groups else n % 3 % groups for n in range(towers)]
    return [{f"tower-{n}" for n, it in enumerate(places) if it == group} for group in range(groups)]


def has_quorum(group: set[str], down: set[str]) -> bool:
    """A claim takes two towers, and a witness too in a group of four or five."""
    return len(group - down) >= min(len(group), 2) + (len(group) >= 4)


class FleetJudge:
    def __init__(self, record: dict[str, Any], verdict: Verdict) -> None:
        self.verdict, self.chain, self.crashes = verdict, record["chain"], record["crashes"]
        self.world, script = DEFAULTS | record["script"][0]["world"], record["script"][1:]
        self.history = sorted(record["history"], key=lambda e: e["t"])
        self.pays = {e["id"]: e for e in script if e["op"] == "pay"}
        self.told: dict[int, dict[str, list[Line]]] = collections.defaultdict(
            lambda: collections.defaultdict(list)
        )
        self.of_phone: dict[tuple[Any, str], list[Line]] = collections.defaultdict(
            list
        )  # By op, or by ev.
        self.of_kind: dict[str, list[Line]] = collections.defaultdict(list)
        for e in script:
            self.of_phone[e.get("phone", e.get("to")), e["op"]].append(e)
        for e in self.history:
            self.of_kind[e["ev"]].append(e)
            self.of_phone[e.get("phone"), e["ev"]].append(e)
            if "id" in e:
                self.told[e["id"]][e["ev"]].append(e)
        self.drain = self.of_kind["drain"][0]["t"]
        self.late: dict[tuple[int, float, str], list[tuple[float, str]]] = collections.defaultdict(
            list
        )  # By payee, wake and excuse.
        self.early_refunds = 0
        self.wakes = self.find_wakes()
        self.dead, self.outages = self.find_outages()

    def find_wakes(self) -> dict[int, list[Line]]:
        wakes: dict[int, list[Line]] = collections.defaultdict(list)
        for e in self.history:
            if e["ev"] == "online":
                asked = [
                    op for op in self.of_phone[e["phone"], "wake"] if op["t"] <= e["t"] < self.drain
                ]
                link = {"rtt_ms": self.world["rtt_ms"]} | asked[-1] if asked else {"rtt_ms": 0}
                wakes[e["phone"]].append(
                    link | {"start": e["t"], "height": e["height"], "end": math.inf}
                )
            elif e["ev"] == "offline" and wakes[e["phone"]]:
                wakes[e["phone"]][-1]["end"] = min(e["t"], wakes[e["phone"]][-1]["end"])
        return wakes

    def find_outages(self) -> tuple[dict[str, list[Span]], dict[str, list[Span]]]:
        """When each node was dead; and when each service was out, which one dead replica or
        tower is not.
        """
        down: set[str] = set()
        sides: list[list[str]] = []
        dead: dict[str, list[Span]] = collections.defaultdict(list)
        outages: dict[str, list[Span]] = collections.defaultdict(list)
        faults = [e for e in self.of_kind["fault"] if e["t"] < self.drain]
        for fault, after in itertools.pairwise([*faults, {"t": self.drain}]):
            until = after["t"]
            if fault["op"] in ("kill", "pause"):
                down |= set(fault["nodes"])
            elif fault["op"] in ("start", "resume"):
                down -= set(fault["nodes"])
            elif fault["op"] in ("partition", "heal"):
                sides = fault.get("sides", [])
            for node in down:
                dead[node].append((fault["t"], until, ""))
            cut_off = down | set(
                min(sides, key=lambda side: ("chain" in side, len(side)), default=[])
            )
            if "chain" in down:
                outages["chain"].append((fault["t"], until, "the chain was down"))
            if not all(has_quorum(group, down) for group in tower_groups(self.world["towers"])):
                outages["towers"].append((fault["t"], until, "towers were down"))
            for relay in (f"relay-{n}" for n in range(self.world["relays"])):
                if sum(node.startswith(f"{relay}.") for node in cut_off) > 1:
                    outages[relay].append((fault["t"], until, "a whole relay was down or cut off"))
        return dead, outages

    def relays_of(self, phone: int) -> set[str]:
        return {
            f"relay-{n}"
            for n in [phone % self.world["relays"]]
            + [e["relay"] for e in self.of_phone[phone, "opened"]]
        }

    def out(
        self, services: set[str], start: float = -math.inf, end: float = math.inf
    ) -> list[Span]:
        spans = [
            (a, b + RECOVERY_MS, why)
            for service in sorted(services)
            for a, b, why in self.outages[service]
        ]
        return [span for span in spans if span[0] < end and span[1] > start]

    def asked_closes(self, phone: int) -> list[Line]:
        lost = [op for op in self.of_phone[phone, "restart"] if op.get("disk") == "empty"]
        return lost + self.of_phone[phone, "close"] + self.of_phone[phone, "cheat"]

    def were_asked_for(self, phone: int) -> set[str]:
        """The commitments that a close, a cheat or a restore has caused. Each causes one."""
        asks, caused = sorted(self.asked_closes(phone), key=lambda op: op["t"]), set()

        def is_for(op: Line, close: Line) -> bool:
            is_restore = op["op"] == "restart"
            opened = [e for e in self.of_phone[phone, "opened"] if e["height"] < close["height"]]
            replaced = min((e["t"] for e in opened if e["t"] > op["t"]), default=math.inf)
            # A restored phone goes on without a silent relay, which closes once it is back.
            is_late = is_restore and self.out(self.relays_of(phone) | {"chain"}, op["t"], replaced)
            is_its_channel = replaced == math.inf or bool(is_late)
            is_its_side = close["by"] == "relay" or not is_restore
            return op["t"] <= close["t"] and is_its_channel and is_its_side

        for close in {e["txid"]: e for e in self.of_phone[phone, "published"]}.values():
            if ask := next((op for op in asks if is_for(op, close)), None):
                asks.remove(ask)
                caused.add(close["txid"])
        return caused

    def closing(self, phone: int, why: str) -> list[Span]:
        starts = [op["t"] for op in self.asked_closes(phone) if op["op"] != "cheat"]
        # A fleet that runs late writes the line long after its block.
        mined = [min(e["t"], self.time_of(e["height"])) for e in self.of_phone[phone, "published"]]
        starts += [t - 2 * self.world["block_ms"] for t in mined]
        opened = [e["t"] for e in self.of_phone[phone, "opened"]]
        return [(t, next((later for later in opened if later > t), math.inf), why) for t in starts]

    def time_of(self, height: int) -> float:
        """A time by which the chain had this height.

        Until the drain, blocks come no faster than their pace.
        """
        seen = next(e for e in self.history if e["height"] >= height)
        return float(
            seen["t"]
            - (seen["height"] - height) * self.world["block_ms"] * (seen["t"] <= self.drain)
        )

    def story(self, pay: Line) -> str:
        told = self.told[pay["id"]]
        words = [
            f"{ev} at {e['t'] / 1000:.1f} s"
            + (f" (block {e['decided']})" if "decided" in e else "")
            for ev in told
            for e in told[ev]
        ]
        terms = "".join(f", cutoff {e['cutoff']}, expiry {e['expiry']}" for e in told["saved"][:1])
        return f"payment {pay['id']}, phone {pay['from']} to {pay['to']}{terms}: {', '.join(words)}"

    def judge(self) -> None:
        for unknown in self.told.keys() - self.pays.keys():
            self.verdict.broke("P1", "nobody ordered it", f"payment {unknown}")
        for pay in self.pays.values():
            told, story = self.told[pay["id"]], self.story(pay)
            self.check_outcome(pay, told, story)
            if told["saved"]:
                self.check_expiry(pay, told["saved"][0], story)
                self.check_refund(pay, told, story)
                self.check_wait(pay, told, story)
                self.check_cutoff(pay, told, story)
                self.check_held_refund(pay, told, story)
        for (_, _, excuse), waits in self.late.items():
            self.verdict.check(
                "P3",
                False,
                "a wake was not paid within 30 s",
                f"{len(waits)} late; the last {max(waits)[1]}",
                excuse,
            )
        self.verdict.check("P24", not self.crashes, "a node died by itself", str(self.crashes))
        self.check_coverage()
        self.check_closes()
        self.check_money()
        counts = ", ".join(
            f"{len(self.of_kind[ev])} {ev}"
            for ev in ("delivered", "refunded", "rejected", "published", "penalized", "fault")
        )
        self.verdict.notes.append(
            f"{self.world['phones']} phones, {len(self.pays)} payments; {counts}; "
            f"{self.early_refunds} refunded early, at a close"
        )

    def check_coverage(self) -> None:
        """Each wake and sleep of the script shows in the history, and no other wake does."""
        for phone in {phone for phone, kind in self.of_phone if kind in ("wake", "online")}:
            stays = [(w["start"], w["end"]) for w in self.wakes[phone]]
            wakes = [op["t"] for op in self.of_phone[phone, "wake"]]
            sleeps = [op["t"] for op in self.of_phone[phone, "sleep"]]
            missed = [t for t in wakes if not any(a <= t + LAG_MS and b >= t for a, b in stays)]
            missed += [t for t in sleeps if any(a < t and b > t + LAG_MS for a, b in stays)]
            own = [a for a, _ in stays if not any(-SKEW_MS <= a - t <= LAG_MS for t in wakes)]
            missed += [t for t in own if t < self.drain]
            story = f"phone {phone} at {missed[:3]} ms"
            self.verdict.check("P0", not missed, "coverage is not as scripted", story)

    def check_outcome(self, pay: Line, told: dict[str, list[Line]], story: str) -> None:
        v, ends = self.verdict, told["delivered"] + told["refunded"] + told["rejected"]
        payer_restored = any(op["op"] == "restart" for op in self.asked_closes(pay["from"]))
        payer_breach = any(e["revoked"] for e in self.of_phone[pay["from"], "published"])
        if told["elsewhere"] and not ends:
            v.check(
                "P1",
                False,
                "no outcome but elsewhere",
                story,
                "a restored payer's channel was breached"
                if payer_restored and payer_breach
                else "",
            )
        elif v.check("P1", len(ends) == 1, "two outcomes" if ends else "no outcome", story):
            if told["delivered"] and not told["received"]:
                is_lost = any(op["op"] != "close" for op in self.asked_closes(pay["to"]))
                is_breached = any(e["revoked"] for e in self.of_phone[pay["to"], "published"])
                v.broke(
                    "P1",
                    "delivered but not received",
                    story,
                    "the payee was restored or cheated, and its channel breached"
                    if is_lost and is_breached
                    else "",
                )
            elif len(told["received"]) > len(told["delivered"]):
                v.broke(
                    "P1",
                    "received twice" if told["delivered"] else "received but not delivered",
                    story,
                )
        if any((e["phone"], e["amount"]) != (pay["to"], pay["amount"]) for e in told["received"]):
            v.broke("P1", "wrong payee or amount", story)
        if told["saved"]:
            v.check(
                "P2",
                not told["rejected"] and (ends or told["elsewhere"]),
                "saved and then lost",
                story,
            )
            if any(op["t"] > told["saved"][0]["t"] for op in self.of_phone[pay["to"], "replay"]):
                v.check(
                    "P6",
                    len(told["received"]) <= 1 and (ends or told["elsewhere"]),
                    "paid twice or stranded after a replay",
                    story,
                )
        elif told["rejected"] and "expiry" in pay:
            self.check_unsaved(pay, told["rejected"][0], story)

    def check_unsaved(self, pay: Line, rejected: Line, story: str) -> None:
        """A payment that was never saved can still have had its money in a channel that closed."""
        for close in self.of_phone[pay["from"], "published"]:
            overdue = rejected["height"] - close["height"] - pay["expiry"]
            if pay["t"] < close["t"] and overdue > 2:
                stayed = [
                    w
                    for w in self.wakes[pay["from"]]
                    if w["start"] < rejected["t"] - 1000
                    and w["end"] > rejected["t"] - overdue * self.world["block_ms"]
                ]
                if any(
                    w["start"] >= self.drain or w["end"] - w["start"] > LIMIT_MS for w in stayed
                ):
                    self.verdict.broke(
                        "P1",
                        "never saved, and undecided past its expiry",
                        f"{story}, {overdue} blocks late",
                    )
                    return

    def check_expiry(self, pay: Line, saved: Line, story: str) -> None:
        self.verdict.check(
            "P3",
            saved["expiry"] - saved["cutoff"] == MARGINS[self.world["margins"]][0],
            "the cutoff does not fit the margins",
            story,
        )
        if "expires_at" in pay:
            self.verdict.check(
                "P10", saved["expiry"] == pay["expires_at"], "expiry too long", story
            )
        elif pay["t"] >= 0:
            life = pay.get("expiry", 43_200)
            slack = life // 100 + 1  # The history's height can be one block old.
            extra = saved["expiry"] - saved["height"] - life
            self.verdict.check(
                "P10",
                extra <= slack,
                "expiry too long",
                f"{story}; asked for {life} blocks, got {life + extra}",
            )
            earliest = max(
                (w["height"] for w in self.wakes[pay["from"]] if w["start"] <= pay["t"]), default=0
            )
            if saved["expiry"] < earliest + life - slack:
                self.verdict.broke(
                    "P10",
                    "expiry too short",
                    f"{story}; asked for {life} blocks at block {earliest} or later",
                )

    def check_refund(self, pay: Line, told: dict[str, list[Line]], story: str) -> None:
        v, saved, ends = self.verdict, told["saved"][0], told["delivered"] + told["refunded"]
        if not ends:
            return
        end, payer = ends[0], pay["from"]
        closes = [
            span
            for span in self.closing(payer, "the payer's channel had closed")
            if span[1] > pay["t"] and span[0] < end["t"]
        ]
        expiry_t = (
            self.time_of(saved["expiry"] + 1) if end["height"] > saved["expiry"] else math.inf
        )
        if end["decided"] > saved["expiry"]:
            is_out = self.out(self.relays_of(payer), expiry_t - self.world["block_ms"], expiry_t)
            v.broke(
                "P1",
                "decided after the expiry",
                story,
                "the payer's relay was out at the expiry" if is_out else "",
            )
        if told["refunded"] and end["decided"] < saved["cutoff"]:
            is_closing = closes or any(span[0] < end["t"] for span in self.closing(pay["to"], ""))
            self.early_refunds += v.check(
                "P3", is_closing, "refunded before the cutoff", story
            )  # An early refund is allowed.
        for wake in self.wakes[
            payer
        ]:  # A wake in the drain lasts until the wallet has nothing more to do.
            since = max(wake["start"], expiry_t)
            is_long = min(wake["end"], end["t"]) - since > LIMIT_MS or (
                self.drain < expiry_t < wake["start"] and wake["end"] < end["t"]
            )
            if told["refunded"] and is_long:
                causes = self.out(self.relays_of(payer), since, since + LIMIT_MS)
                v.broke(
                    "P1",
                    "stuck past the expiry",
                    f"{story}; the payer was online at block "
                    f"{max(wake['height'], saved['expiry'] + 1)}, and was shown it at "
                    f"{end['height']}",
                    causes[0][2] if causes else "",
                )
                break
        for received in told["received"][:1]:
            for wake in self.wakes[payer]:
                since = max(wake["start"], received["t"])
                if min(wake["end"], self.drain) - since > LIMIT_MS and end["t"] > wake["start"]:
                    causes = self.out(
                        self.relays_of(payer) | self.relays_of(pay["to"]) | {"chain"},
                        since,
                        since + LIMIT_MS,
                    )
                    v.check(
                        "P11",
                        end["t"] - since <= LIMIT_MS,
                        "the payer did not hear",
                        story,
                        causes[0][2] if causes else "",
                    )
                    break

    def link_limit(self, pay: Line, wake: Line) -> str:
        """The row of docs/promises.md that covers this wake's link, if any."""
        held = [p for p in self.of_phone[pay["to"], "pay"] if p["t"] < wake["start"] + LIMIT_MS]
        top_up = sum(p["amount"] for p in held) > self.world["phone_inbound"]
        is_slow, kbit = wake["rtt_ms"] >= 1000, wake.get("kbit_s", math.inf)
        replicas = [f"{relay}.{n}" for relay in self.relays_of(pay["to"]) for n in range(3)]
        if is_slow and wake.get("loss_percent"):
            return "a slow link that also loses packets" + (", with a top-up" if top_up else "")
        if (
            is_slow
            and top_up
            and any(
                wake["start"] < a < wake["start"] + LIMIT_MS
                for node in replicas
                for a, _, _ in self.dead[node]
            )
        ):
            return "a top-up on a slow link, with a change of leader"
        carried = max(
            payments for ms, width, payments in BACKLOGS if wake["rtt_ms"] <= ms and kbit >= width
        )
        return "a backlog too large for the link" if len(held) > carried else ""

    def claim_ms(self, wake: Line) -> float:
        """Ample time for a claim."""
        return float(4 * wake["rtt_ms"] + 2 * self.world["block_ms"])

    def check_wait(self, pay: Line, told: dict[str, list[Line]], story: str) -> None:
        saved, payee = told["saved"][0], pay["to"]
        paid = told["received"][0]["t"] if told["received"] else math.inf
        if told["delivered"] and not told["received"]:
            return
        for wake in self.wakes[payee]:
            start, end = max(wake["start"], saved["t"]), min(wake["end"], self.drain)
            height = wake["height"] if wake["start"] > saved["t"] else saved["height"]
            left_ms = (saved["cutoff"] - height - 1) * self.world["block_ms"]
            if start >= min(end, paid) or (
                told["refunded"] and told["refunded"][0]["decided"] <= height
            ):
                continue
            if paid <= min(end, start + LIMIT_MS):
                self.verdict.checks["P3"] += 1
            if min(end, paid) - start <= LIMIT_MS:
                continue
            causes = self.closing(payee, "the payee's channel was closing")
            causes += [
                (a, math.inf, why)
                for a, b, why in self.closing(pay["from"], "the payer's channel was closing")
                if b > pay["t"]
            ]
            causes += self.out(
                self.relays_of(payee) | self.relays_of(pay["from"]) | {"chain", "towers"}
            )
            causes += [
                (op["t"], op["t"] + 1, "the wallet restarted")
                for op in self.of_phone[payee, "restart"]
            ]
            causes += [(start, math.inf, limit) for limit in [self.link_limit(pay, wake)] if limit]
            met = [why for a, b, why in causes if a < start + LIMIT_MS and b > start]
            if left_ms < LIMIT_MS and not told["received"]:
                if met or left_ms < self.claim_ms(wake):
                    continue  # P3 allows that: it went past its cutoff, within the 30 s.
                met = ["the cutoff came within 30 s of the wake"]
            for later in (
                b for _, b, _ in causes if start < b < min(end, paid, start + left_ms) - LIMIT_MS
            ):
                if not any(a < later + LIMIT_MS and b > later for a, b, _ in causes):
                    met = []  # It then had 30 s with no excuse.
            link = {
                key: wake[key]
                for key in ("rtt_ms", "loss_percent", "kbit_s", "udp", "fade_ms", "mtu")
                if wake.get(key) not in (None, 0) or wake.get(key) is False
            }
            waited = f"{(min(end, paid) - start) / 1000:.1f} s" + (
                "" if paid <= end else " in vain"
            )
            self.late[payee, wake["start"], met[0] if met else ""].append(
                (
                    min(end, paid) - start,
                    f"waited {waited} from {start / 1000:.1f} s on {link}; {story}",
                )
            )
            return

    def check_cutoff(self, pay: Line, told: dict[str, list[Line]], story: str) -> None:
        """A payee is paid only what it has revealed by the cutoff. The claim may finish later."""
        saved, reveal = told["saved"][0], next(iter(told["revealed"]), {})
        if not told["received"] or reveal.get("height", math.inf) <= saved["cutoff"]:
            self.verdict.checks["P3"] += 1
            return
        wakes = [w for w in self.wakes[pay["to"]] if w["start"] <= reveal.get("t", -math.inf)]
        what = "the payee never revealed"
        if wakes:
            what = (
                f"the payee woke at block {wakes[-1]['height']}, {wakes[-1]['rtt_ms']} ms away, "
                f"and revealed at {reveal['height']}"
            )
        is_timely = bool(wakes) and wakes[-1]["height"] <= saved["cutoff"]
        is_race = is_timely and told["received"][0]["t"] <= wakes[-1]["end"]
        self.verdict.check(
            "P3",
            is_race,  # It reconnected in time, and so P3 owes it the payment.
            "paid past the cutoff",
            f"{story}; {what}",
            "it revealed past the cutoff, in a wake that began by then" if is_timely else "",
        )

    def check_held_refund(self, pay: Line, told: dict[str, list[Line]], story: str) -> None:
        """What no payee has come for is back at its cutoff, even from a channel that has closed."""
        saved, payer = told["saved"][0], pay["from"]
        if not told["refunded"] or any(
            w["end"] > pay["t"] and w["height"] <= saved["cutoff"] for w in self.wakes[pay["to"]]
        ):
            return
        shown, due = told["refunded"][0], saved["cutoff"] + 1
        closes = [e for e in self.of_phone[payer, "published"] if pay["t"] < e["t"] < shown["t"]]
        due = max([due] + [e["height"] for e in closes])
        if shown["height"] < due:
            return
        restores = [op for op in self.asked_closes(payer) if op["op"] == "restart"]
        is_restored = any(op["t"] < e["t"] for op in restores for e in closes)
        for wake in self.wakes[payer]:
            since = max(wake["start"], self.time_of(due))
            if min(wake["end"], self.drain) - since > LIMIT_MS and shown["t"] > wake["start"]:
                services = self.relays_of(payer) | {"chain", "towers"}
                causes = [why for _, _, why in self.out(services, since, since + LIMIT_MS)]
                causes += ["a restored payer waits for one penalty window"] * is_restored
                causes += ["the payer's channel was breached" for e in closes if e["revoked"]]
                is_prompt = shown["t"] - since <= LIMIT_MS
                kind = "a refund came late" + " after a close" * bool(closes)
                self.verdict.check("P32", is_prompt, kind, story, causes[0] if causes else "")
                return

    def deadline(self, pay: Line, expiry: int, closed_t: float) -> float:
        """Of the payee. A claim lock needs a wake of the payer, and then one of the payee."""
        t = pay["t"]
        for phone in (pay["from"], pay["to"]) if t >= 0 else (pay["to"],):
            t = min(
                (max(t, w["start"]) for w in self.wakes[phone] if w["end"] >= t), default=math.inf
            )
        if t >= closed_t:
            return math.inf
        margin, grace = MARGINS[self.world["margins"]]
        return expiry - margin + grace

    def states(self, close: Line, words: str) -> bool:
        """Whether the relay's log gives this cause for the close."""
        causes = (e["cause"] for e in self.of_kind["cause"] if e["txid"] == close["txid"])
        return close["by"] == "relay" and any(words in cause for cause in causes)

    def has_due_trunk_lock(self, close: Line) -> bool:
        """Whether a payment between the trunk's relays had come to its trunk close."""
        ends = {f"relay-{n}" for n in close["trunk"].split("#")[0].split("-")}
        return any(
            saved["expiry"] - TRUNK_CLOSE[self.world["margins"]] <= close["height"]
            and ends <= self.relays_of(pay["from"]) | self.relays_of(pay["to"])
            for pay in self.pays.values()
            for saved in self.told[pay["id"]]["saved"][:1]
        )

    def is_in_mid_claim(self, close: Line, outputs: list[int], may_guess: bool) -> bool:
        """Whether a payment that was due is in a lock of the commitment, or in a void draft.

        That only the phone's commitment had the lock is a guess, which no record bears out.
        """
        terms = [
            (pay, saved)
            for pay in self.of_phone[close["phone"], "pay"]
            for saved in self.told[pay["id"]]["saved"][:1]
            if pay["t"] < close["t"]
        ]
        for pay, saved in terms:
            deadline = self.deadline(pay, saved["expiry"], close["t"])
            if close["height"] < deadline:
                continue
            others = [other["amount"] for other, _ in terms if other is not pay]
            has_lock = any(adds_up(others, lock - BUDGET - pay["amount"]) for lock in outputs[3:])
            is_due = close["height"] >= deadline + OVERTIME[self.world["margins"]]
            if (
                is_due
                and self.states(close, "the payment is about to expire")
                and (has_lock or (may_guess and self.left_proposal(pay, deadline, close)))
            ):
                return True
            if self.states(close, "the payment has expired") and self.left_void_draft(
                pay, deadline, close
            ):
                return True
        return False

    def left_proposal(self, pay: Line, deadline: float, close: Line) -> bool:
        """Whether the payee vanished just after it had to cancel a claim, for want of towers.

        Its relay then signs the next claim first, so only the phone's commitment has the lock.
        """
        told = self.told[pay["id"]]
        wakes = [w for w in self.wakes[pay["to"]] if w["height"] < deadline and w["end"] > pay["t"]]
        return any(
            w["end"] < close["t"]
            and self.out({"towers"}, w["end"] - 1, w["end"])
            and not any(e["t"] < close["t"] for e in told["received"])
            for w in wakes[-1:]
        )

    def left_void_draft(self, pay: Line, deadline: float, close: Line) -> bool:
        """Whether the payee may have signed a draft, and was closed on when it next met its relay.

        Only its relay's word shows the signature (R27).
        """
        told, phone = self.told[pay["id"]], pay["to"]
        if any(e["t"] < close["t"] for e in told["received"]) or any(
            e["decided"] < deadline - 1 for e in told["refunded"]
        ):
            return False
        wakes = [w for w in self.wakes[phone] if w["start"] < close["t"] and w["end"] >= pay["t"]]
        void_t = self.time_of(int(deadline)) if deadline < close["height"] else close["t"]
        sent_t = close["t"] - 3 * self.world["block_ms"]

        def met_its_relay(wake: Line) -> bool:
            start, end = max(wake["start"], void_t), min(wake["end"], sent_t)
            is_out = self.out(self.relays_of(phone) | {"chain"}, start, end)
            is_paid = any(start < e["t"] < end for e in self.of_phone[phone, "received"])
            return is_paid or (end - start > LIMIT_MS and not is_out)

        return (
            any(w["height"] <= deadline for w in wakes)
            and any(w["end"] >= self.time_of(int(deadline)) for w in wakes)
            and not any(map(met_its_relay, wakes))
        )

    def left_its_top_up(self, close: Line) -> bool:
        """Whether a relay with limited funds closed on a sleeper whose top-up's payments lapsed."""
        phone = close["phone"]
        wakes = [w for w in self.wakes[phone] if w["start"] < close["t"]]
        if close["by"] != "relay" or not wakes or not self.world.get("relay_funds"):
            return False
        lapsed = sum(
            pay["amount"]
            for pay in self.of_phone[phone, "pay"]
            for saved in self.told[pay["id"]]["saved"][:1]
            if pay["t"] < wakes[-1]["end"] and saved["cutoff"] < close["height"]
            if not self.told[pay["id"]]["received"]
        )
        return bool(wakes[-1]["end"] < close["t"] and lapsed > self.world["phone_inbound"])

    def lost_its_coin(self, close: Line) -> bool:
        """Whether a deep reorg can have taken a coin from this phone's top-up, for good.

        Another top-up of its relay began before, in the undone blocks, and a close then beat it.
        """

        def top_up_time(phone: int, since: float, until: float) -> float:
            held = sum(pay["amount"] for pay in self.of_phone[phone, "pay"] if pay["t"] < until)
            wakes = [w["start"] for w in self.wakes[phone] if since < w["start"] < until]
            return float(wakes[0]) if wakes and held > self.world["phone_inbound"] else math.inf

        for reorg in (reorg for reorg in self.of_phone[None, "reorg"] if reorg["depth"] > 1):
            since = reorg["t"] - (reorg["depth"] + 1) * self.world["block_ms"]
            began = top_up_time(close["phone"], since, reorg["t"])
            receipts = self.of_phone[close["phone"], "received"]
            is_stuck = not any(reorg["t"] < e["t"] < close["t"] for e in receipts)
            if (
                began < math.inf
                and is_stuck
                and any(
                    reorg["t"] < rival["t"] < close["t"]
                    and self.relays_of(rival["phone"]) & self.relays_of(close["phone"])
                    and top_up_time(rival["phone"], since, reorg["t"]) < began
                    for rival in self.of_kind["published"]
                    if "phone" in rival
                )
            ):
                return True
        return False

    def check_closes(self) -> None:
        v, window = self.verdict, self.world["penalty_window"]
        base = self.of_kind["start"][0]["base_height"]
        txs = {tx["txid"]: tx for tx in self.chain}
        spender = {outpoint: tx for tx in self.chain for outpoint in tx["inputs"]}
        published = {e["txid"]: e for e in self.of_kind["published"]}  # After a reorg, the last.
        for txid in published.keys() ^ {tx["txid"] for tx in self.chain if tx["is_commitment"]}:
            v.broke("P8", "the history and the chain differ on a close", txid)
        thieves = {
            node for e in self.of_kind["fault"] if e["op"] == "breach" for node in e["nodes"]
        }
        breaches = [e for e in published.values() if e["revoked"] and e["txid"] in txs]
        unasked: dict[int, bool] = {}  # Whether each was of a payee in mid-claim.
        for e in breaches:
            phone, commitment = e.get("phone"), txs[e["txid"]]
            is_staged = (
                self.of_phone[phone, "cheat"]
                if e["by"] == "phone"
                else phone is not None and thieves & self.relays_of(phone)
            )
            v.check("P8", is_staged, "an honest side published a revoked state", str(e))
            towers = {
                f"tower-{ack['tower']}"
                for ack in self.of_phone[phone, "tower_ack"]
                if ack["state"] == e["state"]
            }
            during = [e["t"] + block * self.world["block_ms"] for block in range(window)]
            ran = any(
                not any(a <= t <= b for a, b, _ in self.dead[tower])
                for tower in towers
                for t in during
            )
            if e["by"] == "relay" and not ran:
                continue  # P4 allows that.
            vault = f"{e['txid']}:{commitment['outputs'].index(max(commitment['outputs']))}"
            penalties = [
                txs[p["txid"]] for p in self.of_phone[phone, "penalized"] if p["txid"] in txs
            ]
            delays = [
                tx["height"] - commitment["height"]
                for tx in penalties
                if any(i.startswith(e["txid"]) for i in tx["inputs"])
            ]
            story = (
                f"phone {phone}, state {e['state']}, block {commitment['height'] - base}: "
                f"penalties after {delays} blocks"
            )
            is_punished = v.check("P4", delays and min(delays) < window, "unpunished", story)
            if len(breaches) > self.world["block_txs"]:
                v.check(
                    "P7", is_punished and vault in spender, "unpunished in a mass breach", story
                )
        for e in (e for e in published.values() if not e["revoked"]):
            phone = e.get("phone")
            story = f"{e}: {[c['cause'] for c in self.of_kind['cause'] if c['txid'] == e['txid']]}"
            if phone is None:
                was_out = self.out(set(self.outages), end=e["t"])
                is_due = self.states(e, "a trunk lock is about to") and self.has_due_trunk_lock(e)
                v.check("P8", was_out and is_due, "a close with no cause", story)
            elif e["txid"] not in self.were_asked_for(phone):
                outputs = txs.get(e["txid"], {}).get("outputs", [])
                excuse = (
                    "a reorg took its top-up's coin"
                    if self.states(e, "a reorg has") and self.lost_its_coin(e)
                    else "its relay took back an unused top-up"
                    if self.states(e, "its top-up was never used") and self.left_its_top_up(e)
                    else "its payee may have had a claim lock, as towers were down"
                    if self.is_in_mid_claim(e, outputs, may_guess=True)
                    else ""
                )
                has_cause = self.is_in_mid_claim(e, outputs, may_guess=False)
                v.check("P8", has_cause, "a close with no cause", story, excuse)
                unasked[phone] = has_cause and unasked.get(phone, True)
        for relay in (
            relay for relay in range(self.world["relays"]) if self.outages[f"relay-{relay}"]
        ):
            closed = [
                has_cause
                for phone, has_cause in unasked.items()
                if phone % self.world["relays"] == relay
            ]
            v.check(
                "P8",
                len(closed) <= 0.05 * self.world["phones"] / self.world["relays"],
                "mass closes",
                f"relay-{relay} was out, and {len(closed)} of its channels closed: over 5%",
                "each was of a payee in mid-claim" if all(closed) else "",
            )
        v.notes.append(f"{len(breaches)} breaches, and {sum(unasked.values())} closes in mid-claim")
        balances = {e["phone"]: e for e in self.of_kind["balance"]}
        for phone in {e["phone"] for e in published.values() if "phone" in e}:
            v.check(
                "P13",
                balances.get(phone, {}).get("funding"),
                "no channel after a close",
                f"phone {phone}: {balances.get(phone)}",
            )
        for e in balances.values():

            def worth(outpoint: str) -> int:
                txid, index = outpoint.split(":")
                return (
                    txs[txid]["outputs"][int(index)]
                    if txid in txs and outpoint not in spender
                    else -1
                )

            is_backed = (worth(e["funding"]) if e.get("funding") else 0) >= e["channel"] and sum(
                map(worth, e.get("coins", []))
            ) == e["onchain"]
            v.check("P9", is_backed, "the chain does not back a balance", str(e))

    def check_money(self) -> None:
        due: dict[int, int] = collections.defaultdict(lambda: self.world["phone_balance"])
        for pay in self.pays.values():
            told = self.told[pay["id"]]
            if told["received"] or told["delivered"]:
                due[pay["to"]] += pay["amount"] * bool(told["received"])
                due[pay["from"]] -= (
                    pay["amount"] + sum(e["fee"] for e in told["saved"][:1])
                ) * bool(told["delivered"])
        balances = {e["phone"]: e for e in self.of_kind["balance"]}
        for phone in due.keys() | balances.keys():
            e = balances.get(phone, {"channel": 0, "onchain": 0, "chain_fees": 0, "penalty": 0})
            has, closes = (
                e["channel"] + e["onchain"] + e["chain_fees"],
                self.of_phone[phone, "published"],
            )
            is_fair = has - e["penalty"] == due[phone] and (
                e["penalty"] >= 0 or self.of_phone[phone, "cheat"]
            )
            story = f"phone {phone} is due {due[phone]}: {e}"
            self.verdict.check(
                "P9", is_fair and (closes or not e["penalty"]), "wrong balance", story
            )
            if e["chain_fees"] > 15_000 * len(closes):
                self.verdict.broke("P9", "fees of over 15,000 for each close", story)
