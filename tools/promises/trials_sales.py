"""Sales that are withheld or repeated, payrolls with slips, and a daemon's tokens."""

import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from business import LIMIT, Machine
from market import CLOCK
from trials import FUNDS, Actor, Facts, Rule, Stage, Trials
from wallets import first

TRIALS = Trials(at_once=3)
PRICE, YEAR_S = 1325, 365 * 86_400
PAYS_OR_FAILS = Rule(
    "P14",
    "pay succeeded and paid nothing",
    lambda it: (it["code"], it["got"]) in ((0, PRICE), (1, 0)),
    {"code": 0, "got": 0},
)


def withhold(buyer: Actor, request: str) -> None:
    buyer.must("purse", "--keep", 5000)
    buyer.must("cancel", first(buyer.must("pay", request, "--from-purse"), "notes")["id"])


@TRIALS.add(
    Rule("Q24", "a cancelled sale was submitted", lambda it: not it["early"], {"early": PRICE}),
    PAYS_OR_FAILS,
)
def withheld_then_paid(stage: Stage) -> Facts:
    buyer, trader = stage.pair()
    withhold(buyer, request := trader.request(PRICE))
    early = trader.takings(buyer)
    code = buyer.call("pay", request)["code"]
    return {"early": early, "code": code, "got": trader.takings(buyer)}


@TRIALS.add(PAYS_OR_FAILS)
def withheld_then_restored(stage: Stage) -> Facts:
    buyer, trader = stage.pair()
    withhold(buyer, request := trader.request(PRICE))
    buyer.must("sync")
    buyer.lose_phone()
    return {"code": buyer.call("pay", request)["code"], "got": trader.takings(buyer)}


@TRIALS.add(Rule("P39", "an expired order was paid", lambda it: not it["got"], {"got": PRICE}))
def withheld_then_expired(stage: Stage) -> Facts:
    buyer, trader = stage.pair()
    withhold(buyer, request := trader.request(PRICE, "--expires", "15s"))
    time.sleep(20)
    return {"code": buyer.call("pay", request)["code"], "got": trader.takings(buyer)}


@TRIALS.add(
    Rule(
        "P41",
        "two buyers' notes were mixed",
        lambda it: (it["got"], sorted(it["paid"])) == (2500, [0, 2500]),
        {"paid": [1200, 1300]},
    )
)
def two_purses(stage: Stage) -> Facts:
    (ann, trader), ben = stage.pair(), stage.actor("rival")
    request = trader.request(2500)
    for buyer, keep in ((ann, 5000), (ben, 10_000)):
        buyer.must("purse", "--keep", keep)
        buyer.must("pay", request, "--from-purse")
    got = trader.takings(ann, ben)
    return {"got": got, "paid": [sum(buyer.amounts("delivered")) for buyer in (ann, ben)]}


@TRIALS.add(
    Rule("Q36", "a misread wage was paid", lambda it: not it["got"], {"got": 1}),
    Rule("Q35", "a faulty batch was taken", lambda it: set(it["codes"]) == {1}, {"codes": [1, 0]}),
)
def slips_in_payrolls(stage: Stage) -> Facts:
    firm, worker = stage.pair()
    start = f"name,invoice,amount (units),memo\nAmina,{worker.invoice},"
    slips = ["1,250", "1,333.333", "1,25O", "1,250 (advance)", "12500,wage\nTotal,1250,,"]
    codes = [
        firm.call("pay-batch", "-", "--batch", f"w{n}", text=f"{start}{slip}\n")["code"]
        for n, slip in enumerate(slips)
    ]
    firm.must("pay-batch", "-", "--batch", "sound", "--dry-run", text=f"{start}1250,wage\n")
    return {"codes": codes, "got": worker.takings(firm)}


@TRIALS.add(
    Rule("P43", "a statement lacks lines", lambda it: it["closing"] == it["has"], {"closing": 0})
)
def fast_clock(stage: Stage) -> Facts:
    buyer, trader = stage.pair()
    for shift_s, amount in ((YEAR_S, 600), (0, 700)):
        buyer.must("pay", trader.invoice, amount)
        shim = stage.cluster.rig.build_shim(CLOCK)
        trader.env = {"LD_PRELOAD": str(shim), "SHIFT_CLOCK_S": str(shift_s)}
        trader.takings()
    statement = first(trader.must("statement"), "statement")
    return {"closing": statement["total"]["closing"], "has": trader.worth()}


@TRIALS.add(
    Rule("Q25", "a key shows a part of its sale", lambda it: it["shown"] == PRICE, {"shown": 848}),
    Rule("Q25", "a note's event has no link", lambda it: it["linked"] == PRICE, {"linked": 848}),
)
def notes_over_http(stage: Stage) -> Facts:
    buyer, trader = stage.pair()
    buyer.must("purse", "--keep", 5000)
    daemon = Machine(buyer)
    daemon.call("PUT", "payments/k/notes", {"to": trader.invoice, "amount": str(PRICE)})
    trader.takings(buyer)
    sale = daemon.get("payments/k")
    linked = sum(
        int(event["amount"])
        for event in daemon.events()
        if event["kind"] == "delivered"
        and (event.get("key") == "k" or event.get("part_of") == sale["reference"])
    )
    return {"shown": int(sale["amount"]), "linked": linked}


@TRIALS.add(
    Rule(
        "Q31", "a token locked over its limit", lambda it: it["locked"] <= LIMIT, {"locked": FUNDS}
    )
)
def token_changes_purse(stage: Stage) -> Facts:
    firm, payee = stage.pair()
    daemon, codes = Machine(firm), []
    for keep in map(str, range(LIMIT // 2, LIMIT // 2 + 6)):
        body = {"keep": keep, "step": keep, "sales": 1, "for": payee.invoice, "lasting": "4d"}
        codes.append(daemon.call("PUT", "purse", body, is_limited=True)[0])
        firm.must("sync")
    if codes[0] != 200:
        raise RuntimeError(f"no purse: {codes}")
    return {"codes": codes, "locked": FUNDS - firm.balance()["spendable"]}


@TRIALS.add(Rule("Q31", "a removed token paid", lambda it: not it["got"], {"got": PRICE}))
def token_removed_in_mid_call(stage: Stage) -> Facts:
    firm, payee = stage.pair()
    host, port = Machine(firm).address.split(":")
    token = first(firm.must("token", "add", "clerk", "--may=spend", "--no-limit"), "secret")
    body = json.dumps({"to": payee.invoice, "amount": str(PRICE)})
    with socket.create_connection((host, int(port)), timeout=30) as link:
        link.sendall(
            f"PUT /v1/payments/late HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n"
            f"Authorization: Bearer {token['secret']}\r\n\r\n".encode()
        )
        time.sleep(1)
        firm.must("token", "remove", "clerk")
        link.sendall(body.encode())
        answer = link.recv(12).decode()
    return {"answer": answer, "got": payee.takings(firm)}


@TRIALS.add(
    Rule("Q66", "refused and paid", lambda it: set(it["codes"]) <= {200, 201}, {"codes": [422]}),
    Rule("Q29", "not one call was new", lambda it: it["codes"].count(201) == 1, {"codes": [200]}),
)
def repeats_at_once(stage: Stage) -> Facts:
    firm, supplier = stage.pair()
    daemon, body = Machine(firm), {"to": supplier.request(PRICE)}
    firm.must("sync")
    with ThreadPoolExecutor(8) as pool:
        daemon.daemon.send_signal(signal.SIGSTOP)
        calls = [pool.submit(daemon.call, "PUT", "payments/k", body) for _ in range(8)]
        time.sleep(0.5)
        daemon.daemon.send_signal(signal.SIGCONT)
    return {"codes": [call.result()[0] for call in calls]}
