"""Commands that meet servers which hang."""

import chain
from judge_wallets import CLOSE_COST
from trials import FUNDS, Facts, Rule, Stage, Trials

TRIALS = Trials()
PRICE, WAIT_S = 5000, 2
START_AND_STOP_S = 2


@TRIALS.add(
    Rule(
        "Q16",
        "a deposit carried out a leave",
        lambda it: not it["sent"] and it["has"] >= FUNDS - CLOSE_COST,
        {"sent": [FUNDS]},
    )
)
def leave_called_off(stage: Stage) -> Facts:
    user = stage.actor("user")
    with stage.without(""):
        user.call("leave", user.exit, "--wait", WAIT_S)
    user.call("deposit")
    user.takings()
    return {"has": user.worth(), "sent": chain.coins(stage.cluster.chain, user.exit)}


@TRIALS.add(
    Rule(
        "Q12",
        "a command outstayed its wait",
        lambda it: it["took"] < WAIT_S + START_AND_STOP_S,
        {"took": 6.1},
    ),
    Rule(
        "P20",
        "a restore lost a delivery",
        lambda it: it["ends"] == ["delivered"],
        {"ends": ["elsewhere"]},
    ),
    Rule("Q59", "status missed an outage", lambda it: it["status"] == 1, {"status": 0}),
)
def towers_hang(stage: Stage) -> Facts:
    (payer, payee), saver = stage.pair(), stage.actor("saver")
    payer.must("pay", payee.invoice, PRICE, "--id", 7)
    payer.must("sync")
    payee.takings()
    with stage.without("tower"):
        deposit = saver.call("deposit", "--faucet", PRICE, "--wait", WAIT_S)
        payer.call("sync", "--wait", 8)
        status = stage.cluster.rig.tool("status")[0]
    payer.lose_phone()
    payer.must("sync")
    return {"took": deposit["end"] - deposit["start"], "ends": payer.statuses(7), "status": status}


@TRIALS.add(
    Rule(
        "Q14",
        "a withdrawal was paid twice",
        lambda it: it["coins"] == [PRICE],
        {"coins": [PRICE, PRICE]},
    ),
    Rule("Q15", "a restore in place lost history", lambda it: it["got"] == 400, {"got": 0}),
)
def restored_with_no_towers(stage: Stage) -> Facts:
    buyer, user = stage.pair()
    order = ("withdraw", PRICE, user.bank, "--id", 1)
    buyer.must("pay", user.request(400))
    user.must(*order)
    user.takings()
    unfinished = user.next_file()
    with stage.without("tower"):
        user.call("restore", "--wait", 10, file=unfinished, text=user.words)
    user.lose_phone()
    user.file = unfinished
    user.call("sync", "--wait", 10)
    user.restore_in_place()
    user.must("sync")
    user.call(*order)
    return {"got": user.takings(), "coins": chain.coins(stage.cluster.chain, user.bank)}
