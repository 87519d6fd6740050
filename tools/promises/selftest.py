"""Shows that the judges can fail.

Each lie is planted in a fresh copy of a real record, and must add a finding of its kind with no
excuse.
"""

import json
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import market_lies
import replaced
import trials_operator
import trials_outages
import trials_passes
import trials_restores
import trials_sales
from scripts import MARGIN
from verdict import Verdict

Line = dict[str, Any]
Record = dict[str, Any]
Lie = tuple[
    str, str, str, Callable[[Record], object]
]  # The part, the promise, the finding, and how to plant it.

UNSCRIPTED = "coverage is not as scripted"
TRIALS = {
    "replaced": replaced.TRIALS,
    "restores": trials_restores.TRIALS,
    "sales": trials_sales.TRIALS,
    "hung-servers": trials_outages.TRIALS,
    "passes": trials_passes.TRIALS,
    "treasury": trials_operator.TRIALS,
}


def pick(lines: Iterable[Line], **wanted: object) -> Line:
    return next(
        line for line in lines if all(line.get(key) == value for key, value in wanted.items())
    )


def event(r: Record, ev: str, **wanted: object) -> Line:
    return pick(r["history"], ev=ev, **wanted)


def add(r: Record, line: Line, **changes: object) -> None:
    r["history"].append(line | changes)


def bump(line: Line, key: str, by: int) -> None:
    line[key] += by


def delay_all(r: Record, ev: str) -> None:
    for line in r["history"]:
        line["t"] += 1000 * (line["ev"] == ev)


def repeat_an_old_tip(r: Record) -> None:
    """The block before the last, just after the last was heard."""
    last = max(r["tips"], key=lambda tip: tip["height"])
    r["tips"].append(r["final"][-2] | {"start": last["end"] + 0.001, "end": last["end"] + 0.002})


def make_up_a_reorg(r: Record) -> None:
    at = r["faults"][-1]["start"]
    r["reorgs"].append({"start": at, "end": at, "above": 0, "top": 1, "is_answered": True})


def lose_a_grant(r: Record) -> None:
    r["minted"].remove(pick(r["grants"], is_answered=True)["id"])


def deliver_a_refund(r: Record) -> None:
    """To a payee that first woke after the cutoff."""
    woke = {e["phone"]: e for e in reversed(r["history"]) if e["ev"] == "online"}
    racing = (p for p in r["script"] if p.get("expires_at") == MARGIN + 18)
    pay = pick(p for p in racing if woke[p["to"]]["height"] > 19)
    event(r, "refunded", id=pay["id"])["ev"] = "delivered"
    add(r, woke[pay["to"]], ev="revealed", id=pay["id"])
    add(
        r,
        woke[pay["to"]],
        ev="received",
        id=pay["id"],
        amount=pay["amount"],
        t=woke[pay["to"]]["t"] + 500,
    )


def repeat_after_replay(r: Record) -> None:
    replayed = {op["phone"] for op in r["script"] if op.get("op") == "replay"}
    add(r, next(e for e in r["history"] if e["ev"] == "received" and e["phone"] in replayed))


def pay_late(r: Record) -> None:
    wake = pick(r["script"], op="wake", rtt_ms=1000, loss_percent=0, kbit_s=64)
    event(r, "received", phone=wake["phone"])["t"] = wake["t"] + 30_500


def hear_late(r: Record) -> None:
    pay = pick(r["script"], op="pay")
    r["history"] += [{"t": 0, "height": 0, "ev": "online", "phone": pay["from"]}]


def refund_late(r: Record) -> None:
    """Its payer wakes just past the expiry, and is shown the refund 31 s later."""
    t, height = max(e["t"] for e in r["history"]) + 1, event(r, "saved", id=1)["expiry"] + 1
    payer = pick(r["script"], id=1)["from"]
    r["history"].append({"t": t, "height": height, "ev": "online", "phone": payer})
    event(r, "refunded", id=1).update(t=t + 31_000, height=height)


def move_penalties(r: Record, blocks: int) -> None:
    txids = {e["txid"] for e in r["history"] if e["ev"] == "penalized"}
    for tx in (tx for tx in r["chain"] if tx["txid"] in txids):
        tx["height"] += blocks


def drop_penalties(r: Record) -> None:
    txids = {e["txid"] for e in r["history"] if e["ev"] == "penalized"}
    r["chain"] = [tx for tx in r["chain"] if tx["txid"] not in txids]


def close_channels(r: Record, count: int) -> None:
    for n in range(count):
        add(
            r,
            event(r, "published"),
            phone=721 + 4 * n,
            by="relay",
            revoked=False,
            txid=f"planted{n}",
        )


def close_again(r: Record, op: str, blocks: int) -> None:
    """So long after the channel that followed a close or a restore has opened."""
    opened = event(r, "opened", phone=pick(r["script"], op=op)["phone"])
    later = {"t": opened["t"] + 2000 * blocks, "height": opened["height"] + blocks}
    add(r, event(r, "published", phone=opened["phone"]), txid="planted", **later)


def close_for_a_restore(r: Record) -> None:
    phone = pick(r["script"], op="restart", disk="empty")["phone"]
    for e in r["history"]:
        if e["ev"] == "published" and e.get("phone") == phone:
            e["by"] = "phone"


def stay_awake(r: Record) -> None:
    r["history"] = [e for e in r["history"] if e["ev"] != "offline"]


def close_early(r: Record) -> None:
    """A relay's closes over stalled claims all come four blocks sooner."""
    for e in r["history"]:
        if e["ev"] == "published" and e["by"] == "relay":
            e["height"] -= 4


def close_with_no_lock(r: Record) -> None:
    """On a payee that has slept since before its deadline, and so has shown no void draft."""
    txs = {tx["txid"]: tx for tx in r["chain"]}
    close = pick(e for e in r["history"] if e["ev"] == "published" and e.get("phone", 0) % 4 == 3)
    del txs[close["txid"]]["outputs"][3:]


def close_on_a_paid_payee(r: Record) -> None:
    """It is back, long after the deadline of a payment that it has received."""
    closed = {e.get("phone") for e in r["history"] if e["ev"] == "published"}
    paid = pick(e for e in r["history"] if e["ev"] == "received" and e["phone"] not in closed)
    drain = event(r, "drain")
    add(r, event(r, "published"), phone=paid["phone"], txid="planted")
    r["history"][-1].update(by="relay", t=drain["t"], height=drain["height"])
    for cause in ("the payment is about to expire", "the payment has expired"):
        add(r, drain, ev="cause", txid="planted", cause=cause)


def misstate_causes(r: Record) -> None:
    for e in (e for e in r["history"] if e["ev"] == "cause"):
        e["cause"] = "the relay is retired"


def keep_closed_hold(r: Record) -> None:
    """A payer that has closed, and stays awake, has its refund only at the end."""
    closers = {op["phone"] for op in r["script"] if op.get("op") == "close"}
    for pay in (op for op in r["script"] if op.get("from") in closers):
        for e in (e for e in r["history"] if e["ev"] == "refunded" and e["id"] == pay["id"]):
            e.update(t=event(r, "drain")["t"], height=event(r, "drain")["height"])
    r["history"] = [e for e in r["history"] if e["ev"] != "fault"]


def take_back_used_room(r: Record) -> None:
    """It has no place, and the run no verdict, unless the relay has taken room back."""
    close = event(r, "published", by="relay")
    for pay in (op for op in r["script"] if op.get("to") == close["phone"]):
        add(r, close, ev="received", id=pay["id"], amount=pay["amount"], t=close["t"] - 1000)


def deliver_unrevealed(r: Record, payment: int = 1) -> None:
    """To a payee that had signed its draft, and lost coverage before it could reveal."""
    pay = pick(r["script"], id=payment)
    back = [e for e in r["history"] if e["ev"] == "online" and e["phone"] == pay["to"]][1]
    event(r, "refunded", id=pay["id"]).update(ev="delivered", decided=back["height"])
    add(r, back, ev="received", id=pay["id"], amount=pay["amount"], t=back["t"] + 500)


def reveal_on_return(r: Record) -> None:
    """A payee that had time to reveal before the cutoff does so only in its next wake."""
    reveal = event(r, "revealed")
    payee = pick(r["script"], id=reveal["id"])["to"]
    back = [e for e in r["history"] if e["ev"] == "online" and e["phone"] == payee][1]
    reveal.update(t=back["t"] + 1, height=back["height"])


def deliver_after_wake(r: Record, start: int, end: int) -> None:
    """To such a payee of the relay that stays up. Its cutoff's block ends at about 18 s."""
    phone = 2
    deliver_unrevealed(r, pick(r["script"], op="pay", to=phone)["id"])
    pick(r["script"], op="wake", phone=phone)["t"] = start
    event(r, "online", phone=phone).update(t=start, height=start // 2000)
    event(r, "offline", phone=phone).update(t=end, height=end // 2000)


def user(r: Record, habit: str) -> Line:
    return pick(r["users"], habit=habit)


def events(r: Record, habit: str) -> list[Line]:
    found: list[Line] = user(r, habit)["events"][user(r, habit)["file"]]
    return found


def told(r: Record) -> Iterator[Line]:
    yield from (line for call in r["calls"] for line in call["lines"])
    yield from (
        line
        for u in r["users"]
        for part in ("events", "history")
        for lines in u[part].values()
        for line in lines
    )


def forget_receipt(r: Record) -> None:
    paid = pick(events(r, "merchant"), kind="received")["hash"]
    for line in told(r):
        if line.get("hash") == paid and "received" in (line["kind"], line.get("status")):
            line.update(kind="pending", status="pending")


def decide_late(r: Record) -> None:
    for line in (line for line in told(r) if "decided" in line):
        line["decided"] += 50_000


def pay_twice(r: Record) -> None:
    """Two orders with ids of their own become one."""
    name = user(r, "trader")["name"]
    delivered = {e["id"] for e in events(r, "trader") if e["kind"] == "delivered"}
    one, other = [o for o in r["orders"] if o["payer"] == name and o["id"] in delivered][:2]
    pick(user(r, "trader")["history"][user(r, "trader")["file"]], memo=other["memo"])["memo"] = one[
        "memo"
    ]


def take_for_repeat(r: Record) -> None:
    """The only command of an order says that it has been given before."""
    tags = [call["tag"] for call in r["calls"]]
    only = (call for call in r["calls"] if tags.count(call["tag"]) == 1)
    pick(only, harm="", code=0).update(code=3)


def add_syncs(r: Record, length: float) -> None:
    """Syncs that get nothing, throughout the run."""
    for name in (u["name"] for u in r["users"] if u["habit"] == "sleeper"):
        r["calls"] += [
            pick(r["calls"], user=name)
            | {"args": ["sync"], "harm": "", "code": 0, "lines": [], "start": t, "end": t + length}
            for t in range(20, 120, 5)
        ]


def stall_syncs(r: Record) -> None:
    add_syncs(r, 31)
    r["faults"] = []
    for line in (line for line in told(r) if line["kind"] == "received" and "t" in line):
        line["t"] += 200


def leave_open(r: Record, status: str) -> None:
    snapshot = [s for s in r["snapshots"] if s["user"] == user(r, "trader")["name"] and s["sync"]][
        -1
    ]
    snapshot["sync"]["height"] += 50_000
    snapshot["open"].append(
        {"status": status, "memo": "planted", "id": pick(events(r, "trader"), kind="saved")["id"]}
    )
    r["faults"] = []


def forget_saves(r: Record) -> None:
    for call in r["calls"]:
        call["lines"] = [line for line in call["lines"] if line["kind"] != "saved"]


def reject_on_lost_phone(record: Record) -> None:
    """The very payment that a later phone has had delivered."""
    memos = {order["memo"] for order in record["orders"] if order["forbidden"] == "superseded"}
    lost = {call["file"] for call in record["calls"] if call["tag"] in memos}
    history, line = next(
        (history, line)
        for user in record["users"]
        for file, history in user["history"].items()
        for line in user["history"][user["file"]]
        if file in lost
        and line["status"] == "delivered"
        and all(known.get("id") != line["id"] for known in history)
    )
    history.append(line | {"status": "rejected"})


def lose_history(r: Record) -> None:
    pick(r["moves"], kind="restore", code=0)["before"].append("lost")


def close_and_decide_late(r: Record, is_old: bool, blocks: int) -> None:
    """A trader closes in its last command of one release, and that release's orders end late."""
    name = user(r, "trader")["name"]
    last = pick(reversed(r["calls"]), user=name, is_old=is_old)
    r["calls"].append(last | {"args": ["close"], "tag": "", "lines": [], "code": 0})
    history = user(r, "trader")["history"][last["file"]]
    history.append({"kind": "close", "status": "closed", "amount": 0})
    synced = [c for c in r["calls"] if (c["user"], c["args"][0], c["code"]) == (name, "sync", 0)]
    since = 0 if is_old else pick(synced, is_old=False)["end"]
    calls = (c for c in r["calls"] if (c["user"], c["is_old"]) == (name, is_old))
    lines = [line for call in calls if call["start"] > since for line in call["lines"]]
    queued = {line["id"] for line in lines if line["kind"] == "queued"}
    ended = {event["id"] for event in events(r, "trader") if "decided" in event}
    saved = pick((line for line in lines if line.get("id") in queued & ended), kind="saved")
    printed = [line for call in r["calls"] if call["user"] == name for line in call["lines"]]
    for line in printed + events(r, "trader") + history:
        if "decided" in line and line.get("id") == saved["id"]:
            line["decided"] = saved["expiry"] + blocks
    r["faults"] = []


def lose_old_history(r: Record) -> None:
    """The phone is lost just after its first sync with the new release."""
    trader = user(r, "trader")
    syncs = (call for call in r["calls"] if call["args"][0] == "sync")
    at = pick(syncs, user=trader["name"], is_old=False, code=0)["end"]
    paid = pick(trader["history"][trader["file"]], status="delivered")["hash"]
    move = {"kind": "restore", "user": trader["name"], "code": 0, "errors": "", "is_old": False}
    r["moves"].append(move | {"start": at, "end": at, "before": [paid], "after": []})


def banker(r: Record) -> Line:
    return pick(
        u
        for u in r["users"]
        if u["habit"] == "banker"
        and any(
            w["id"] and w["amount"] in u["bank_coins"]
            for w in r["withdrawals"]
            if w["user"] == u["name"]
        )
    )


def listed_deposit(r: Record) -> Line:
    bankers = {u["name"] for u in r["users"] if u["habit"] == "banker"}
    return pick((d for d in r["deposits"] if d["user"] in bankers), grants=1)


def close_on_phone_2(record: Record, reorg_t: int = 7400, close_t: int = 14_000) -> None:
    """Its relay closes before the reorg, or before the rival has won."""
    pick(record["script"], op="reorg")["t"] = reorg_t
    close = {"ev": "published", "phone": 2, "by": "relay", "revoked": False, "txid": "planted"}
    record["history"].append(close | {"t": close_t, "height": 4, "state": 0})
    add(
        record, event(record, "drain"), ev="cause", txid="planted", cause="a reorg has taken a coin"
    )


LIES: list[Lie] = [
    ("breach", "P1", "two outcomes", lambda r: add(r, event(r, "delivered"), ev="refunded")),
    ("breach", "P1", "no outcome", lambda r: r["history"].remove(event(r, "delivered"))),
    ("breach", "P1", "received twice", lambda r: add(r, event(r, "received"))),
    (
        "breach",
        "P1",
        "delivered but not received",
        lambda r: r["history"].remove(event(r, "received")),
    ),
    (
        "breach",
        "P1",
        "received but not delivered",
        lambda r: event(r, "delivered").update(ev="refunded"),
    ),
    ("breach", "P1", "wrong payee or amount", lambda r: bump(event(r, "received"), "amount", 1)),
    ("breach", "P1", "nobody ordered it", lambda r: add(r, event(r, "received"), id=-1)),
    (
        "breach",
        "P1",
        "decided after the expiry",
        lambda r: event(r, "delivered", id=1).update(decided=event(r, "saved", id=1)["expiry"] + 1),
    ),
    ("cutoff", "P1", "stuck past the expiry", refund_late),
    ("breach", "P2", "saved and then lost", lambda r: event(r, "delivered").update(ev="rejected")),
    ("slow", "P3", "a wake was not paid within 30 s", pay_late),
    ("cutoff", "P3", "paid past the cutoff", deliver_a_refund),
    (
        "cutoff",
        "P3",
        "refunded before the cutoff",
        lambda r: event(r, "refunded", id=1).update(decided=1),
    ),
    (
        "breach",
        "P3",
        "the cutoff does not fit the margins",
        lambda r: bump(event(r, "saved"), "cutoff", -1),
    ),
    ("breach", "P4", "unpunished", lambda r: move_penalties(r, 29)),
    ("cutoff", "P6", "paid twice or stranded after a replay", repeat_after_replay),
    ("breach", "P7", "unpunished in a mass breach", drop_penalties),
    ("cutoff", "P8", "a close with no cause", lambda r: close_channels(r, 1)),
    ("cutoff", "P8", "a close with no cause", lambda r: close_again(r, "close", 5)),
    ("cutoff", "P8", "a close with no cause", lambda r: close_again(r, "restart", 5)),
    ("cutoff", "P8", "a close with no cause", lambda r: close_again(r, "restart", -1)),
    ("cutoff", "P8", "a close with no cause", close_for_a_restore),
    ("cutoff", "P0", UNSCRIPTED, stay_awake),
    ("cutoff", "P0", UNSCRIPTED, lambda r: r["history"].remove(event(r, "online"))),
    ("cutoff", "P0", UNSCRIPTED, lambda r: r["script"].remove(pick(r["script"], op="wake"))),
    ("stalls", "P8", "a close with no cause", close_early),
    ("stalls", "P8", "a close with no cause", close_with_no_lock),
    ("stalls", "P8", "a close with no cause", close_on_a_paid_payee),
    ("stalls", "P8", "a close with no cause", misstate_causes),
    ("cutoff", "P32", "a refund came late after a close", keep_closed_hold),
    ("poor-relay", "P8", "a close with no cause", take_back_used_room),
    ("cutoff", "P8", "mass closes", lambda r: close_channels(r, 15)),
    (
        "breach",
        "P8",
        "the history and the chain differ on a close",
        lambda r: r["history"].remove(event(r, "published")),
    ),
    (
        "cutoff",
        "P8",
        "an honest side published a revoked state",
        lambda r: event(r, "published").update(revoked=True),
    ),
    ("breach", "P9", "wrong balance", lambda r: bump(event(r, "balance"), "channel", -1)),
    (
        "breach",
        "P9",
        "fees of over 15,000 for each close",
        lambda r: bump(event(r, "balance", chain_fees=0), "chain_fees", 1),
    ),
    (
        "breach",
        "P9",
        "the chain does not back a balance",
        lambda r: bump(event(r, "balance"), "onchain", 1),
    ),
    ("breach", "P10", "expiry too long", lambda r: bump(event(r, "saved"), "expiry", 900)),
    ("breach", "P10", "expiry too short", lambda r: bump(event(r, "saved"), "expiry", -900)),
    ("slow", "P11", "the payer did not hear", hear_late),
    (
        "breach",
        "P13",
        "no channel after a close",
        lambda r: event(r, "balance", phone=event(r, "published")["phone"]).pop("funding"),
    ),
    (
        "wallets",
        "P1",
        "two outcomes",
        lambda r: events(r, "trader").append(
            pick(events(r, "trader"), kind="delivered") | {"kind": "refunded"}
        ),
    ),
    (
        "wallets",
        "P1",
        "received twice",
        lambda r: events(r, "merchant").append(pick(events(r, "merchant"), kind="received")),
    ),
    ("wallets", "P1", "delivered but not received", forget_receipt),
    (
        "wallets",
        "P1",
        "wrong payee or amount",
        lambda r: bump(pick(events(r, "merchant"), kind="received"), "amount", 1),
    ),
    (
        "wallets",
        "P1",
        "nobody ordered it",
        lambda r: events(r, "merchant").append({"kind": "received", "hash": "00"}),
    ),
    ("wallets", "P1", "decided after the expiry", decide_late),
    ("wallets", "P1", "stuck past the expiry", lambda r: leave_open(r, "saved")),
    (
        "wallets",
        "P2",
        "saved and then lost",
        lambda r: events(r, "trader").append(
            pick(events(r, "trader"), kind="saved") | {"kind": "rejected"}
        ),
    ),
    ("wallets", "P3", "a wake was not paid within 30 s", stall_syncs),
    (
        "wallets",
        "P3",
        "paid past the cutoff",
        lambda r: [call.update(height=100_000) for call in r["calls"]],
    ),
    ("wallets", "P9", "wrong balance", lambda r: user(r, "trader")["exit_coins"].append(1)),
    (
        "wallets",
        "P10",
        "expiry too long",
        lambda r: [order.update(life=order["life"] // 2) for order in r["orders"]],
    ),
    (
        "wallets",
        "P12",
        "shown as queued after a sync that succeeded",
        lambda r: leave_open(r, "queued"),
    ),
    (
        "wallets",
        "P14",
        "a wrong exit code or output",
        lambda r: pick(r["calls"], harm="").update(code=101),
    ),
    ("wallets", "P15", "an order was paid twice", pay_twice),
    ("wallets", "P15", "a new order was taken for a repeat", take_for_repeat),
    (
        "wallets",
        "P15",
        "a withdrawal was paid twice",
        lambda r: banker(r)["bank_coins"].extend(list(banker(r)["bank_coins"])),
    ),
    ("wallets", "P15", "a deposit was made twice", lambda r: listed_deposit(r).update(grants=2)),
    (
        "wallets",
        "P16",
        "a deposit is listed more often than it was made",
        lambda r: listed_deposit(r).update(grants=0),
    ),
    (
        "wallets",
        "P16",
        "the history does not add up",
        lambda r: bump(r["snapshots"][0], "total", 1),
    ),
    ("wallets", "P17", "an event is missing", lambda r: events(r, "merchant").clear()),
    ("wallets", "P18", "a sync succeeded and left a payment", lambda r: add_syncs(r, 0.1)),
    (
        "wallets",
        "P19",
        "a read-only wallet paid",
        lambda r: [order.update(forbidden="a copy") for order in r["orders"][:20]],
    ),
    (
        "wallets",
        "P20",
        "a restore lost money",
        lambda r: [u["exit_coins"].clear() for u in r["users"]],
    ),
    (
        "wallets",
        "P20",
        "a restore failed",
        lambda r: pick(r["moves"], kind="restore", code=0).update(code=1),
    ),
    (
        "wallets",
        "P21",
        "a handover failed or lost history",
        lambda r: pick(r["moves"], kind="handover", code=0)["before"].append("lost"),
    ),
    (
        "wallets",
        "P22",
        "the chain and the wallet differ on a withdrawal",
        lambda r: banker(r)["bank_coins"].pop(),
    ),
    (
        "wallets",
        "P22",
        "a withdrawal was cancelled with no cause",
        lambda r: events(r, "leaver").append(
            {"kind": "trouble", "message": "the withdrawal is cancelled, as the chain lacks coins"}
        ),
    ),
    ("wallets", "P1", "two outcomes", reject_on_lost_phone),
    ("wallets", "P20", "a restore lost history", lose_history),
    ("upgrade", "P20", "a restore lost history", lose_old_history),
    ("upgrade", "P1", "decided after the expiry", lambda r: close_and_decide_late(r, False, 1)),
    ("upgrade", "P1", "decided after the expiry", lambda r: close_and_decide_late(r, True, 500)),
    ("wallets", "P24", "a node did not mend", lambda r: r["faults"][0].update(trouble="planted")),
    ("void-splice", "P8", "a close with no cause", lambda r: close_on_phone_2(r, reorg_t=100_000)),
    ("void-splice", "P8", "a close with no cause", lambda r: close_on_phone_2(r, close_t=8000)),
    ("reveals", "P3", "paid past the cutoff", deliver_unrevealed),
    ("reveals", "P3", "paid past the cutoff", reveal_on_return),
    ("speeds", "P31", "a payee waited over four round trips", lambda r: delay_all(r, "received")),
    ("speeds", "P31", "a failover took a second", lambda r: delay_all(r, "saved")),
    ("pairs", "P33", "a relay saved nothing", forget_saves),
    ("lost-site", "P34", "a relay saved nothing", forget_saves),
    ("reveals", "P3", "paid past the cutoff", lambda r: deliver_after_wake(r, 16_500, 19_900)),
    ("reveals", "P3", "paid past the cutoff", lambda r: deliver_after_wake(r, 0, 12_000)),
    (
        "upgrade",
        "P29",
        "a wallet reads differently after an upgrade",
        lambda r: r["upgrades"][0]["new"].pop(),
    ),
    (
        "operator",
        "P25",
        "a payment was stopped",
        lambda r: [call["lines"].append({"kind": "waiting"}) for call in r["calls"]],
    ),
    ("operator", "P26", "an operator's step failed", lambda r: r["steps"][1].update(code=1)),
    ("rotation", "P36", "an operator's step failed", lambda r: r["steps"][0].update(code=1)),
    (
        "rotation",
        "P36",
        "a payment was stopped",
        lambda r: [call["lines"].append({"kind": "waiting"}) for call in r["calls"]],
    ),
    ("chain-replicas", "P35", "a stale tip", repeat_an_old_tip),
    ("chain-replicas", "P35", "a block was undone", lambda r: r["final"][-9].update(hash="00")),
    ("old-chain", "P35", "a block was undone", lambda r: r["final"][0].update(hash="00")),
    ("chain-replicas", "P35", "a block was undone", lambda r: r["reorgs"].clear()),
    ("chain-replicas", "P35", "a reorg was undone", make_up_a_reorg),
    (
        "chain-replicas",
        "P35",
        "a block's transactions changed",
        lambda r: r["final"][0].update(contents=""),
    ),
    ("chain-replicas", "P35", "a grant was not mined once", lose_a_grant),
    (
        "chain-replicas",
        "P35",
        "a grant was not mined once",
        lambda r: r["minted"].append(pick(r["grants"], is_answered=True)["id"]),
    ),
    ("business", "P37", "a key was paid twice", lambda r: r["received"].append(r["received"][0])),
    ("business", "P37", "a key was not paid", lambda r: r["received"].pop()),
    (
        "business",
        "P38",
        "a receiver would pass over a new event",
        lambda r: r["eras"][-1]["posted"][0].update(number=1),
    ),
    ("business", "P38", "an event was not posted", lambda r: r["events"][-1].update(kind="lie")),
]
LIES += [("market", *lie) for lie in market_lies.LIES]
LIES += [(part, *lie) for part, trials in TRIALS.items() for lie in trials.lies()]


def plant_all(
    part: str, text: bytes, honest: Verdict, judge: Callable[[str, Record], Verdict]
) -> Iterator[tuple[str, bool]]:
    for n, (_, promise, kind, plant) in enumerate(lie for lie in LIES if lie[0] == part):
        record, name = json.loads(text), f"{part} {n}, {promise}, {kind}"
        try:
            plant(record)
        except StopIteration:
            yield f"{name} (the record has no place for it)", False
        else:
            yield (
                name,
                judge(part, record).unexcused(promise, kind) > honest.unexcused(promise, kind),
            )
