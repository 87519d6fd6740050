"""The lies that `selftest.py` plants in the record of a market."""

from collections.abc import Callable
from typing import Any

from judge_market import Line, acceptances

Record = dict[str, Any]


def taken(r: Record, way: str) -> Line:
    """At a stall that is never restored."""
    sales: list[Line] = [it for it in r["sales"] if it["way"] == way and it["trader"] != "roamer"]
    return next(sale for sale in sales if acceptances(sale))


def receive(r: Record, sale: Line) -> None:
    line = {"status": "received", "memo": sale["memo"], "amount": sale["amount"]}
    r["histories"][sale["trader"]].append(line)


def pay_cancelled(r: Record) -> None:
    receive(r, next(sale for sale in r["sales"] if "cancelled" in sale["said"]))


def pay_stale(r: Record) -> None:
    receive(r, next(sale for sale in r["sales"] if sale["way"] == "stale"))


def accept_again(way: str) -> Callable[[Record], object]:
    return lambda r: (sale := taken(r, way))["shows"].append(dict(acceptances(sale)[0]))


def void(way: str) -> Callable[[Record], object]:
    return lambda r: taken(r, way).update(memo="void", references=[])


def confirm_open_notes(r: Record) -> None:
    acceptances(taken(r, "open"))[0]["answer"]["kind"] = "accepted"


def pass_the_cap(r: Record) -> None:
    acceptances(taken(r, "open"))[0]["till"] = {"unconfirmed": 2, "cap": 1}


def refuse_a_good_ticket(r: Record) -> None:
    for show in taken(r, "ticket")["shows"]:
        show.update(code=1, answer={"kind": "error", "message": "too little time"})


def pay_an_order_again(r: Record) -> None:
    first = next(it for it in r["sales"] if it["trader"] == "steady")
    for memo in ("one", "two"):
        r["sales"].append(sale := first | {"memo": memo, "order": "B1"})
        receive(r, sale)


def misstate_an_order(r: Record) -> None:
    taken(r, "ticket")["order"] = "B1"


def refund_too_much(r: Record) -> None:
    sale = taken(r, "ticket")
    line = {"status": "received", "refund_of": sale["references"][0], "amount": sale["amount"] + 1}
    r["histories"][sale["buyer"]].append(line)


def last_statement(r: Record) -> Line:
    statements: list[Line] = r["statements"]
    return next(it for it in reversed(statements) if it["user"] == "steady")


def add_a_formula(r: Record) -> None:
    next(row for row in last_statement(r)["sheet"] if row[1] == "line")[-1] = '"a;=1+1"'


def forget_the_past(r: Record) -> None:
    last = last_statement(r)
    r["statements"] += [last | {"clock": last["clock"] + 86_400}, last | {"days": []}]


def drop_a_line_in_a_move(r: Record) -> None:
    line = {"status": "received", "hash": "lost"}
    next(it for it in r["moves"] if it["kind"] in ("backup", "handover"))["before"].append(line)


LIES: list[tuple[str, str, Callable[[Record], object]]] = [
    ("P39", "cancelled and paid", pay_cancelled),
    ("P39", "sent after its time in the outbox", pay_stale),
    ("P40", "a code counted twice", accept_again("ticket")),
    ("P40", "accepted and not received", void("ticket")),
    ("P40", "a wrong acceptance", lambda r: taken(r, "ticket").update(way="short")),
    ("P40", "a wrong acceptance", lambda r: acceptances(taken(r, "ticket"))[0].update(to="other")),
    ("P40", "a refusal gave a false cause", refuse_a_good_ticket),
    ("P41", "an order took two payments", pay_an_order_again),
    ("P41", "an order's state is wrong", misstate_an_order),
    ("P42", "refunds above the sale", refund_too_much),
    ("P43", "a statement does not add up", lambda r: last_statement(r)["lines"].pop(0)),
    ("P43", "a wrong local time", lambda r: last_statement(r).update(zone="Africa/Nairobi")),
    ("P43", "a cell is not text", add_a_formula),
    ("P43", "a past day has changed", forget_the_past),
    ("P43", "history was not carried", drop_a_line_in_a_move),
    ("P44", "a code counted twice", accept_again("open")),
    ("P44", "accepted and not received", void("bound")),
    ("P44", "a wrong acceptance", confirm_open_notes),
    ("P44", "over the cap", pass_the_cap),
]
