"""Phones that are lost at an awkward moment, restored twice, or found again."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster import PENALTY_WINDOW
from judge_wallets import CHAIN_FEE, DONE, EQUAL
from trials import FUNDS, Actor, Facts, Rule, Stage, Trials
from wallets import first

TRIALS = Trials(at_once=4)
PRICE = 5000


def paid_once(promise: str) -> Rule:
    return Rule(
        promise,
        "a repeat after a restore paid again, or failed",
        lambda it: it["got"] == PRICE and it["code"] in DONE,
        {"got": 2 * PRICE},
    )


def lost_in_mid_splice(stage: Stage, order: Callable[[Actor], tuple[object, ...]]) -> Facts:
    """The false lines, for each sync of its file at which the command was killed."""

    def story(step: int) -> list[str]:
        user = stage.actor(f"user{step}")
        user.call(*order(user), kill_at=("SYNC", step))
        stage.wait(6)
        user.lose_phone()
        stage.wait(6)
        user.must("sync")
        lines = ("elsewhere", "brought_forward", "corrected")
        return [
            f"{it['status']} {it['change']}"
            for it in user.read("history")
            if it["status"] in lines and it["change"]
        ]

    steps = range(8 + stage.cluster.rig.seed % 2, 24, 2)
    with ThreadPoolExecutor(len(steps)) as pool:
        ends = zip(steps, pool.map(story, steps), strict=True)
        return {"wrong": {str(step): wrong for step, wrong in ends if wrong}}


NO_FALSE_LINE = Rule(
    "P20",
    "a restore invented a line",
    lambda it: not it["wrong"],
    {"wrong": {"5": ["elsewhere -300700"]}},
)


@TRIALS.add(NO_FALSE_LINE)
def lost_in_mid_withdrawal(stage: Stage) -> Facts:
    return lost_in_mid_splice(stage, lambda user: ("withdraw", 300_000, user.bank))


@TRIALS.add(NO_FALSE_LINE)
def lost_in_mid_deposit(stage: Stage) -> Facts:
    return lost_in_mid_splice(stage, lambda _: ("deposit", "--faucet", 20_000))


@TRIALS.add(
    Rule(
        "P32",
        "a small refund waited for other holds",
        lambda it: it["ends"] == ["refunded"],
        {"ends": ["saved"]},
    )
)
def close_with_many_holds(stage: Stage) -> Facts:
    firm, sleeper = stage.pair()
    rows = "".join(f"n{n},{sleeper.invoice},2000,wage {n}\n" for n in range(80))
    firm.must("pay-batch", "-", "--batch", "w", text=f"name,invoice,amount (units),memo\n{rows}")
    firm.must("pay", sleeper.invoice, 102, "--id", 1, "--collect-within", "30s")
    firm.must("close")
    for _ in range(3):
        stage.wait(PENALTY_WINDOW)
        firm.must("sync")
    return {"ends": firm.statuses(1)}


def repeat_on_found_phone(payer: Actor, payee: Actor, *order: object) -> Facts:
    """The order waits in a mislaid phone, and another pays it. The first is then restored."""
    mislaid = payer.file
    payer.must(*order, "--offline")
    payer.lose_phone()
    payer.must(*order)
    payee.takings(payer)
    payer.file = mislaid
    payer.call("sync", "--wait", 5)
    payer.restore_in_place()
    return {"code": payer.call(*order)["code"], "got": payee.takings(payer)}


@TRIALS.add(paid_once("Q8"))
def found_with_an_order(stage: Stage) -> Facts:
    payer, payee = stage.pair()
    return repeat_on_found_phone(payer, payee, "pay", payee.invoice, PRICE)


@TRIALS.add(paid_once("P15"))
def found_with_an_id(stage: Stage) -> Facts:
    payer, payee = stage.pair()
    return repeat_on_found_phone(payer, payee, "pay", payee.invoice, PRICE, "--id", 7)


@TRIALS.add(paid_once("P42"))
def found_with_a_refund(stage: Stage) -> Facts:
    trader, buyer = stage.pair()
    buyer.must("pay", trader.invoice, PRICE)
    trader.takings(buyer)
    sale = next(line for line in trader.read("history") if line["status"] == "received")
    return repeat_on_found_phone(trader, buyer, "refund", sale["reference"], "--to", buyer.invoice)


@TRIALS.add(
    Rule("Q20", "a declined ticket is awaited", lambda it: not it["accepted"], {"accepted": PRICE})
)
def found_with_a_ticket(stage: Stage) -> Facts:
    (buyer, trader), rival = stage.pair(), stage.actor("rival")
    mislaid, request = trader.file, trader.request(PRICE)
    rival.must("pay", request)
    time.sleep(1)
    buyer.must("pay", request, "--id", 1)
    ticket = first(buyer.must("ticket", 1), "ticket")["ticket"]
    trader.must("accept", ticket, "--collect-within", "20s")
    trader.lose_phone()
    trader.takings(buyer)
    trader.file = mislaid
    trader.call("sync", "--wait", 5)
    trader.restore_in_place()
    return {"got": trader.takings(buyer), "accepted": trader.balance()["accepted"]}


@TRIALS.add(
    Rule(
        "Q28",
        "a backup gave false lines",
        lambda it: it["changes"] == [FUNDS],
        {"changes": [FUNDS, -FUNDS, FUNDS]},
    )
)
def found_and_backed_up(stage: Stage) -> Facts:
    user, backup = stage.actor("user"), stage.cluster.rig.dir / "found.history"
    mislaid = user.file
    user.lose_phone()
    user.file = mislaid
    user.call("sync", "--wait", 5)
    user.must("backup", backup)
    user.lose_phone("--history", backup)
    user.takings()
    return {"changes": [line["change"] for line in user.read("history") if line["change"]]}


@TRIALS.add(Rule("Q14", "a sale was paid again", lambda it: it["got"] == 300, {"got": 600}))
def lost_after_an_offline_sale(stage: Stage) -> Facts:
    buyer, trader = stage.pair()
    buyer.must("purse", "--keep", 400, "--step", 100)
    trader.must("till", "--cap", 10_000)
    order = ("pay", trader.invoice, 300, "--id", 7)
    trader.must("accept", first(buyer.must(*order, "--from-purse"), "notes")["code"])
    trader.takings()
    buyer.lose_phone()
    stage.wait(PENALTY_WINDOW)
    buyer.takings()
    return {"code": buyer.call(*order)["code"], "got": trader.takings(buyer)}


@TRIALS.add(
    Rule(
        "Q37",
        "a paid batch took a changed row",
        lambda it: (it["code"], it["got"]) == (1, 0),
        {"got": PRICE},
    )
)
def lost_with_its_office(stage: Stage) -> Facts:
    (firm, old), new, other = stage.pair(), stage.actor("new"), stage.actor("other")
    sheet = f"name,invoice,amount (units)\nAmina,{{}},{PRICE}\nBaraka,{other.invoice},200\n"
    order = ("pay-batch", "-", "--batch", "w")
    firm.must(*order, text=sheet.format(old.invoice))
    old.takings(other, firm)
    firm.lose_phone()
    code = firm.call(*order, text=sheet.format(new.invoice))["code"]
    return {"code": code, "got": new.takings(firm)}


@TRIALS.add(
    Rule(
        "Q8",
        "a deposit was made twice",
        lambda it: (it["code"], it["has"]) == (EQUAL, FUNDS + PRICE - CHAIN_FEE),
        {"has": FUNDS + 2 * (PRICE - CHAIN_FEE)},
    )
)
def lost_after_a_deposit(stage: Stage) -> Facts:
    user = stage.actor("user")
    user.must("deposit", "--faucet", PRICE)
    user.lose_phone()
    return {"code": user.call("deposit", "--faucet", PRICE)["code"], "has": user.worth()}


@TRIALS.add(
    Rule(
        "P20",
        "a restore invented a deposit",
        lambda it: it["after"] == it["before"],
        {"after": [FUNDS, FUNDS, FUNDS - PRICE]},
    )
)
def lost_with_plain_coins(stage: Stage) -> Facts:
    user = stage.actor("user")
    user.must("leave")
    user.must("withdraw", PRICE, user.bank, "--id", 1)
    user.call("sync", "--wait", 5)
    before = user.amounts("deposited")
    user.lose_phone()
    user.call("sync", "--wait", 5)
    return {"before": before, "after": user.amounts("deposited")}


@TRIALS.add(
    Rule("P20", "a restore showed spent money", lambda it: it["most"] <= it["has"], {"most": FUNDS})
)
def lost_twice(stage: Stage) -> Facts:
    user = stage.actor("user")
    user.lose_phone()
    user.must("withdraw", 900_000, user.bank)
    user.must("sync")
    has, shown, user.file = user.worth(), [], user.next_file()
    for step in range(1, 40):
        code = user.call("restore", text=user.words, kill_at=("SYNC", step))["code"]
        shown.append(user.worth())
        if code >= 0:
            break
    return {"has": has, "most": max(shown)}
