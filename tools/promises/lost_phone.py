"""Phones are lost with payments open. One's relay never returns, and the other's runs on."""

import signal
from typing import Any

import chain
from cluster import Cluster, Rig, send
from judge_wallets import CLOSE_COST, OPEN
from probes import BLOCK_MS, Probes, brief
from scripts import MARGIN
from wallets import Line, User

WINDOW = 20  # An exit takes 36 of these, and so comes well within `LIFE`.
SOLD, PAID, UNCOLLECTED, WITHDRAWN, AWAITED = 3100, 2600, 2700, 10_001, 3200
LIFE = MARGIN + 200


def entries(history: list[Line]) -> set[tuple[object, ...]]:
    """What has ended, as a user would know it again."""
    ended = (line for line in history if line["status"] in ("delivered", "received", "withdrawn"))
    return {tuple(map(line.get, ("status", "amount", "id", "hash", "memo"))) for line in ended}


class Victim:
    """One phone, and those who trade with it from a relay that stays up."""

    def __init__(self, probes: Probes, name: str, relay: int) -> None:
        self.probes, self.user = probes, probes.user(name, relay)
        self.shop, self.sleeper = (probes.user(f"{name}-{role}", 1) for role in ("shop", "sleeper"))
        self.orders = [
            ("pay", self.shop.invoice, PAID, "--id", 1, "--memo", "rice"),
            ("pay", self.sleeper.invoice, UNCOLLECTED, "--id", 2, "--expiry", LIFE),
            ("withdraw", WITHDRAWN, self.user.bank, "--id", 3),
        ]

    def see(self, promise: str, holds: object, kind: str, what: object) -> None:
        self.probes.see(promise, holds, kind, f"{self.user.name}: {what}")

    def trade(self) -> None:
        user, shop = self.user, self.shop
        calls = [shop.call("pay", user.invoice, SOLD, "--memo", "eggs"), user.call("sync")]
        calls += [user.call(*order) for order in self.orders]
        calls += [shop.call("sync"), user.call("sync")]
        calls += [shop.call("pay", user.invoice, AWAITED, "--memo", "milk")]
        self.history = user.read("history")
        if any(call["code"] for call in calls) or len(entries(self.history)) != 3:
            raise RuntimeError(f"no trade: {list(map(brief, calls))}")

    def restore(self) -> None:
        user = self.user
        user.file = user.next_file()
        user.call("restore", "--wait", 60, text=user.words)
        lost = entries(self.history) - entries(user.read("history"))
        self.see("P20", not lost, "a restore lost history", lost)

    def repeat_orders(self) -> None:
        for order in self.orders:
            self.user.call(*order, "--wait", 10)
        call = self.user.call("pay", self.sleeper.invoice, PAID, "--id", 1, "--memo", "rice")
        self.see("P30", call["code"] == 1, "an id with another payee was not refused", brief(call))

    def count(self) -> None:
        user, address = self.user, self.probes.cluster.chain
        user.call("deposit", "--wait", 20)
        self.repeat_orders()
        for other in (self.shop, self.sleeper, user):
            other.call("sync", "--wait", 20)
        history = user.read("history")
        unended = [line for line in history if line["status"] in OPEN]
        self.see("P1", not unended, "no outcome", unended)
        sales = [amounts(party, "received") for party in (self.shop, self.sleeper)]
        self.see("P15", sales == [[PAID], []], "an order was paid twice", sales)
        coins = chain.coins(address, user.bank)
        self.see("P15", coins == [WITHDRAWN], "a withdrawal was paid twice", coins)
        got, sent = amounts(user, "received"), amounts(self.shop, "delivered")
        self.see("P20", got == [SOLD, AWAITED], "a restore lost money", f"it received {got}")
        self.see("P1", got == sent, "received but not delivered", f"{got} against {sent}")
        ends = [line["status"] for line in history if line.get("id") == 2]
        excuse = "the payer was restored, and its relay never returned" * (ends == ["elsewhere"])
        what = f"{user.name}: a payment that nobody collected is {ends}"
        self.probes.see("P1", ends == ["refunded"], "no outcome but elsewhere", what, excuse)
        left = user.insist("leave", user.exit, "--wait", 20, tries=3)
        due = user.initial + SOLD + AWAITED - PAID - WITHDRAWN
        paid = sum(chain.coins(address, user.exit))
        what = f"it is due {due}, and the chain paid {paid}; {brief(left)}"
        self.see("P20", paid >= due - CLOSE_COST, "a restore lost money", what)


def amounts(user: User, status: str) -> list[int]:
    return sorted(line["amount"] for line in user.read("history") if line["status"] == status)


def play(rig: Rig, name: str) -> dict[str, Any]:
    probes = Probes(cluster := Cluster(rig, relays=3, block_ms=BLOCK_MS, window=WINDOW))
    victims = [Victim(probes, "orphan", relay=2), Victim(probes, "served", relay=0)]
    for victim in victims:
        victim.trade()
    expiry = cluster.height + LIFE + LIFE // 100
    send(cluster.service("relay-2"), signal.SIGKILL)
    for victim in victims:
        victim.restore()
        victim.repeat_orders()
    for height in [*range(cluster.height + WINDOW, expiry, 5 * WINDOW), expiry + 2]:
        probes.mine_to(height)
        for victim in victims:
            victim.user.call("sync", "--wait", 2)
    for victim in victims:
        victim.count()
    return {"observations": probes.seen, "commands": probes.record["calls"]}
