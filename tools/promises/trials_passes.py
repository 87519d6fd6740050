"""Passes and numbers, while servers stop, phones are lost and a relay is drained."""

import json
import subprocess
import time

from cluster import HEAL_S, Cluster, Rig
from replaced import operate
from trials import Actor, Facts, Rule, Stage, Trials
from wallets import first

PAYMENT, DAY, MOST = 20_000, 30_000, 100_000
PRICE = 1325


class Network(Cluster):
    """It requires passes, and has a registrar."""

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig, relays=2, block_ms=250)
        rig.env["TALLYFERN_REGISTRAR"] = str(rig.dir / "registrar")
        address = f"{self.subnet}.2:20900"
        words = rig.tool("registrar", "init", "--country", "KE", "--address", address)[1].split()
        code = next(word for word in words if word.startswith("tallyregistrar1"))
        rig.must("policy", "--registrar", code)
        for tier, by in (("basic", 1), ("firm", 100)):
            limits = ("--payment", by * PAYMENT, "--day", by * DAY, "--balance", by * MOST)
            rig.must("policy", "--tier", tier, *limits)
        rig.must("policy", "--passes", "on")
        self.apply()
        self.start_registrar()

    def start_registrar(self) -> None:
        with open(self.rig.dir / "registrar.log", "a") as log:
            self.registrar: subprocess.Popen[str] = self.rig.spawn(
                "registrar", "serve", "--http", f"{self.subnet}.2:20901", stdout=log, stderr=log
            )

    def black_out(self) -> None:
        """The registrar stays dead until it is started."""
        self.registrar.kill()
        self.registrar.wait()
        self.rig.must("deploy", "stop", "--force")
        self.apply()

    def order(self, *args: object) -> None:
        """Repeats a command of the registrar's until it has succeeded, and any pass is in force."""
        deadline = self.rig.now() + HEAL_S
        while True:
            code, output = self.rig.tool("registrar", *args)
            shown = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
            if code == 0 and all(it.get("is_in_force", True) for it in shown):
                return
            if self.rig.now() > deadline:
                raise RuntimeError(f"registrar {args}: {output[-400:]}")
            time.sleep(0.5)


TRIALS = Trials(network=Network)


def network(stage: Stage) -> Network:
    assert isinstance(stage.cluster, Network)
    return stage.cluster


def customer(stage: Stage, role: str, tier: str, relay: int, balance: int = MOST // 2) -> Actor:
    actor = Actor(stage.cluster, stage.record, f"{stage.name}-{role}")
    actor.call("new", "--relay", relay, "--balance", 0)  # It has no pass, but now has an id.
    network(stage).order("pass", first(actor.must("pass"), "pass")["wallet"], "--tier", tier)
    actor.open(relay, balance)
    return actor


def sell(buyer: Actor, trader: Actor, price: int) -> bool:
    """In notes that are backed now. Tells whether she has accepted them."""
    buyer.must("purse", "--keep", price, "--sales", 1, "--for", trader.invoice)
    code = first(buyer.must("pay", trader.invoice, price, "--from-purse"), "notes")["code"]
    return not trader.call("accept", code)["code"]


def is_saved(payer: Actor, payee: Actor, amount: int) -> bool:
    return bool(
        first(payer.call("pay", payee.invoice, amount, "--id", next(payer.numbers)), "saved")
    )


def await_channel(actor: Actor, must_move: bool = False) -> None:
    """Until it can spend again."""
    deadline = actor.rig.now() + HEAL_S
    while actor.rig.now() < deadline:
        must_move &= not first(actor.call("sync", "--wait", 20), "moved")
        if not must_move and actor.balance()["spendable"]:
            return
        time.sleep(1)
    raise RuntimeError(f"{actor.file} has no channel: {actor.balance()}")


@TRIALS.add(
    Rule("P44", "a suspension took an accepted sale", lambda it: it["old"] == PRICE, {"old": 0}),
    Rule("Q72", "a suspended wallet got new notes", lambda it: not it["new"], {"new": PRICE}),
    Rule("Q72", "a suspended wallet cannot withdraw", lambda it: not it["code"], {"code": 1}),
)
def suspended_and_restored(stage: Stage) -> Facts:
    buyer, trader = customer(stage, "buyer", "firm", 0), customer(stage, "trader", "basic", 1)
    trader.lose_phone()
    await_channel(trader)
    if not sell(buyer, trader, PRICE):
        raise RuntimeError("she has refused a sale that fits")
    network(stage).order("suspend", trader.invoice)
    network(stage).black_out()
    old = trader.takings(buyer)
    network(stage).start_registrar()
    stage.wait(40)
    new = sell(buyer, trader, 2 * PRICE) or trader.takings(buyer) - old
    return {"old": old, "new": new, "code": trader.call("withdraw", 10_000, trader.bank)["code"]}


@TRIALS.add(
    Rule("Q71", "a refused sale passed the limit", lambda it: not it["got"], {"got": 3 * MOST})
)
def lowered_while_idle(stage: Stage) -> Facts:
    buyer = customer(stage, "buyer", "firm", 0, 10 * MOST)
    trader = customer(stage, "trader", "firm", 1)
    trader.lose_phone()
    await_channel(trader)
    network(stage).order("pass", trader.invoice, "--tier", "basic")
    trader.must("sync")
    stage.wait(40)
    return {"got": sell(buyer, trader, 3 * MOST) or trader.takings(buyer)}


@TRIALS.add(
    Rule("Q70", "a number missed its owner", lambda it: it["got"] == [100, 200], {"got": [300, 0]})
)
def number_changes_hands(stage: Stage) -> Facts:
    payer = customer(stage, "payer", "firm", 0)
    old, new = customer(stage, "old", "basic", 1), customer(stage, "new", "basic", 0)
    network(stage).order("add", "523456", old.invoice, "Tea Stall")
    old.lose_phone()
    payer.insist("pay", "523456", 100, "--name", "Tea Stall", tries=5)
    network(stage).order("add", "523456", new.invoice, "Tea Stall", "--replace")
    network(stage).black_out()
    network(stage).start_registrar()
    payer.insist("pay", "523456", 200, "--name", "Tea Stall", tries=10)
    return {"got": [owner.takings(payer) for owner in (old, new)]}


@TRIALS.add(
    Rule("Q71", "a day began afresh", lambda it: not any(it["over"]), {"over": [True]}),
    Rule("Q71", "a payment that fits was rejected", lambda it: all(it["fits"]), {"fits": [False]}),
)
def one_day_in_three_places(stage: Stage) -> Facts:
    """It drains a relay, and so comes last."""
    payer, payee = customer(stage, "payer", "basic", 1), customer(stage, "payee", "firm", 0)
    fits, over, rest = [is_saved(payer, payee, PAYMENT)], [], DAY - PAYMENT
    payee.takings(payer)
    network(stage).black_out()
    over.append(is_saved(payer, payee, rest + 1))
    network(stage).start_registrar()
    payer.lose_phone()
    await_channel(payer)
    over.append(is_saved(payer, payee, rest + 1))
    operate(stage.cluster.rig, "drain relay-1")
    await_channel(payer, must_move=True)
    stage.wait(20)
    over.append(is_saved(payer, payee, rest + 1))
    return {"over": over, "fits": [*fits, is_saved(payer, payee, rest)]}
