"""Holds what the commands of `market.py` said against where the money went."""

import collections
import datetime
import itertools
import unicodedata
import zoneinfo
from typing import Any

from verdict import Verdict

Line = dict[str, Any]
HOLDINGS = ("spendable", "purse", "pending", "closing", "on_chain")
RESTORES = ("backup", "words")


def total(lines: list[Line]) -> int:
    return sum(line["amount"] for line in lines)


def acceptances(sale: Line) -> list[Line]:
    return [show for show in sale["shows"] if show["answer"].get("kind") in ("accepted", "funded")]


def is_text(cell: str) -> bool:
    """Also for a spreadsheet that splits at semicolons."""
    has_formula = any(part.startswith(tuple("=+-@")) for part in cell.split(";"))
    has_control = any(unicodedata.category(it) in ("Cc", "Cf") for it in cell)
    return not cell or (cell.startswith('"') and not has_formula and not has_control)


class MarketJudge:
    def __init__(self, record: dict[str, Any], verdict: Verdict) -> None:
        self.record, self.verdict, self.check = record, verdict, verdict.check
        self.sales: list[Line] = record["sales"]

    def judge(self) -> None:
        orders = collections.defaultdict(list)
        for sale in self.sales:
            self.judge_payment(sale)
            self.judge_shows(sale)
            self.judge_refunds(sale)
            orders[sale["trader"], sale["order"]].append(sale)
        for (trader, order), sales in orders.items():
            if order:
                self.judge_order(trader, order, sales)
        last: dict[tuple[str, str], Line] = {}
        for statement in self.record["statements"]:
            self.judge_statement(statement)
            if earlier := last.get(key := (statement["user"], statement["zone"])):
                self.judge_past_days(earlier, statement)
            last[key] = statement
        for move in (it for it in self.record["moves"] if it["kind"] in ("backup", "handover")):
            kept = {line.get("hash") for line in move["after"]}
            ended = (it for it in move["before"] if it["status"] in ("received", "delivered"))
            lost = [line for line in ended if line["hash"] not in kept]
            self.check("P43", not lost, "history was not carried", f"{move['user']}: {lost}")
        taken = collections.Counter(sale["way"] for sale in self.sales if acceptances(sale))
        moves = collections.Counter(move["kind"] for move in self.record["moves"])
        self.verdict.notes.append(f"{len(self.sales)} sales; accepted {dict(taken)}; {dict(moves)}")

    def lines(self, sale: Line, side: str, status: str) -> list[Line]:
        """A bound note that its trader never scanned has no memo."""
        return [
            line
            for line in self.record["histories"][sale[side]]
            if line["status"] == status
            and (line.get("memo") == sale["memo"] or line.get("reference") in sale["references"])
        ]

    def received(self, sale: Line) -> int:
        return total(self.lines(sale, "trader", "received"))

    def moved(self, user: str, kinds: tuple[str, ...], start: float, end: float = 1e9) -> bool:
        return any(
            it["user"] == user and it["kind"] in kinds and it["end"] >= start and it["start"] <= end
            for it in self.record["moves"]
        )

    def describe(self, sale: Line) -> str:
        shows = [(it["to"], it["answer"].get("message", it["code"])) for it in sale["shows"]]
        return (
            f"{sale['memo']!r}, {sale['way']}, {sale['amount']} to {sale['trader']} at "
            f"{sale['start']} s, who received {self.received(sale)}; {sale['said']}; {shows}"
        )

    def judge_payment(self, sale: Line) -> None:
        got, what = self.received(sale), self.describe(sale)
        self.check("P15", got <= sale["amount"], "an order was paid twice", what)
        if "cancelled" in sale["said"] or self.lines(sale, "buyer", "cancelled"):
            self.check("P39", not got, "cancelled and paid", what)
        elif sale["way"] == "stale":
            self.check("P39", not got, "sent after its time in the outbox", what)
        paid = total(self.lines(sale, "buyer", "delivered"))
        is_lost = self.moved(sale["buyer"], RESTORES, sale["start"])
        unknown = total(self.lines(sale, "buyer", "elsewhere"))
        excuse = "the payer was restored" * (is_lost and paid <= got <= paid + unknown)
        self.check("P1", paid == got, "delivered and received differ", what, excuse)

    def judge_shows(self, sale: Line) -> None:
        promise = "P44" if sale["way"] in ("open", "bound") else "P40"
        taken, what = acceptances(sale), self.describe(sale)
        for show in taken:
            answer, till = show["answer"], show["till"]
            self.check(promise, show is taken[0], "a code counted twice", what)
            is_true = (show["to"], answer["amount"]) == (sale["trader"], sale["amount"])
            is_true &= (answer["kind"] == "funded") == (sale["way"] == "open")
            self.check(promise, is_true and sale["way"] != "short", "a wrong acceptance", what)
            if till and sale["way"] == "open":
                self.check(promise, till["unconfirmed"] <= till["cap"], "over the cap", what)
            is_forgotten = self.moved(sale["trader"], RESTORES, show["end"])
            is_unsent = "withheld" in sale["said"] or self.moved(
                sale["buyer"], RESTORES, show["end"]
            )
            may_fail = (promise == "P44" and is_unsent) or any(
                map(self.received, self.rivals(sale))
            )
            excuse = "a restore forgets what was accepted" * (is_forgotten and may_fail)
            is_paid = self.received(sale) == sale["amount"]
            self.check(promise, is_paid, "accepted and not received", what, excuse)
        own = [show for show in sale["shows"] if show["to"] == sale["trader"]]
        if own and not taken and all(show["code"] == 1 for show in own):
            has_cause = any(self.is_rightly_refused(sale, show) for show in own)
            self.check(promise, has_cause, "a refusal gave a false cause", what)

    def rivals(self, sale: Line) -> list[Line]:
        same = (it for it in self.sales if it["trader"] == sale["trader"] and it is not sale)
        return [it for it in same if sale["order"] and it["order"] == sale["order"]]

    def may_lack_float(self, trader: str, end: float) -> bool:
        """Each sync fills her float, and only a sale or a new channel takes from it."""
        calls = (it for it in self.record["calls"] if it["user"] == trader and it["code"] == 0)
        syncs = (it["start"] for it in calls if it["args"][0] == "sync" and it["end"] <= end)
        since = max(syncs, default=0)
        sales = (it for it in self.sales if it["trader"] == trader and it["way"] == "open")
        has_sold = any(since <= show["end"] <= end for it in sales for show in acceptances(it))
        return has_sold or self.moved(trader, ("close", "handover", *RESTORES), since, end)

    def is_rightly_refused(self, sale: Line, show: Line) -> bool:
        trader, end, is_in_notes = sale["trader"], show["end"], sale["way"] in ("open", "bound")
        causes = {
            "too little time": sale["way"] == "short",
            "collected already": self.received(sale) > 0,
            "cap of": sale["way"] == "open",
            "has promised": sale["way"] == "open" and self.may_lack_float(trader, end),
            "its order has": any(it["start"] < end for it in self.rivals(sale)),
            "restore": self.moved(trader, RESTORES, 0 if is_in_notes else sale["start"], end),
            "no channel": self.moved(trader, ("close", *RESTORES), end - 30, end),
            "serve": trader == "served",
        }
        return any(holds and words in show["answer"]["message"] for words, holds in causes.items())

    def judge_refunds(self, sale: Line) -> None:
        history = self.record["histories"][sale["buyer"]]
        back = [it for it in history if it.get("refund_of") in sale["references"]]
        if back := [line for line in back if line["status"] == "received"]:
            what = f"{total(back)} for {self.describe(sale)}"
            self.check("P42", total(back) <= self.received(sale), "refunds above the sale", what)

    def judge_order(self, trader: str, order: str, sales: list[Line]) -> None:
        paid = [sale for sale in sales if self.received(sale)]
        book: Line = next((it for it in self.record["books"][trader] if it["order"] == order), {})
        what = f"{order} is {book.get('state')}: {list(map(self.describe, paid or sales))}"
        is_restored = self.moved(trader, RESTORES, sales[0]["start"])
        is_shown = book.get("paid", 0) == sum(map(self.received, sales))
        excuse = "its trader was restored" * (is_restored and is_shown)
        self.check("P41", len(paid) <= 1, "an order took two payments", what, excuse)
        self.check("P41", is_shown, "an order's state is wrong", what)
        for sale in (it for it in sales if self.lines(it, "buyer", "refunded")):
            has_cause = any(self.received(it) or acceptances(it) for it in self.rivals(sale))
            self.check("P41", has_cause, "declined with no cause", self.describe(sale))

    def judge_statement(self, statement: Line) -> None:
        what = f"{statement['user']} at {statement['t']} s, in {statement['zone']}"
        lines, whole, zone = statement["lines"], statement["total"], statement["zone"]
        times = [datetime.datetime.fromisoformat(line["time"]) for line in lines]
        local = [time.astimezone(zoneinfo.ZoneInfo(zone)).isoformat() for time in sorted(times)]
        self.check("P43", local == [it["time"] for it in lines], "a wrong local time", what)
        days, balance, adds_up = [], whole["opening"], whole["opening"] == 0
        for date, its_lines in itertools.groupby(lines, lambda line: line["time"][:10]):
            day = {"first_day": date, "last_day": date, "opening": balance}
            day |= dict.fromkeys(("money_in", "money_out", "fees"), 0)
            for line in its_lines:
                balance += line["amount"] - line["fee"]
                adds_up &= line["balance"] == balance
                day["money_in" if line["amount"] > 0 else "money_out"] += abs(line["amount"])
                day["fees"] += line["fee"]
            days.append(day | {"closing": balance})
        for column in ("money_in", "money_out", "fees"):
            adds_up &= whole[column] == sum(day[column] for day in days)
        held = sum(statement["balance"].get(part, 0) for part in HOLDINGS)
        adds_up &= days == statement["days"] and balance == whole["closing"] == held
        self.check("P43", adds_up, "a statement does not add up", f"{what}: {whole}, {held} held")
        rows = [row for row in statement["sheet"] if row[1] in ("line", "revision")]
        figures = [[str(line[key]) for key in ("amount", "fee", "balance")] for line in lines]
        self.check("P43", [row[3:6] for row in rows] == figures, "the CSV differs", what)
        risky = [cell for row in rows for cell in row[-3:] if not is_text(cell)]
        self.check("P43", not risky, "a cell is not text", f"{what}: {risky}")

    def lasting(self, statement: Line, today: str) -> list[tuple[str, int, int]]:
        """The day, amount and fee of each earlier line that the last phone or a restore knew."""
        history = self.record["histories"][statement["user"]]
        restores = [it for it in self.record["moves"] if it["kind"] in RESTORES]
        restored = [it["after"] for it in restores if it["user"] == statement["user"]]
        kept = {it.get("reference") for it in itertools.chain(history, *restored)}
        return sorted(
            (line["time"][:10], line["amount"], line["fee"])
            for line in statement["lines"]
            if line["time"][:10] < today and line["reference"] in kept
        )

    def judge_past_days(self, earlier: Line, later: Line) -> None:
        zone = zoneinfo.ZoneInfo(earlier["zone"])
        today = datetime.datetime.fromtimestamp(earlier["clock"], zone).date().isoformat()
        old, new = (
            [it for it in one["days"] if it["last_day"] < today] for one in (earlier, later)
        )
        changed = [pair for pair in itertools.zip_longest(old, new) if pair[0] != pair[1]]
        is_restored = self.moved(later["user"], RESTORES, earlier["t"], later["t"])
        is_excused = is_restored and self.lasting(earlier, today) == self.lasting(later, today)
        excuse = "a line never left the lost phone" * is_excused
        what = f"{later['user']} at {later['t']} s: {changed[:1]}"
        self.check("P43", not changed, "a past day has changed", what, excuse)
