"""An operator's withdrawals and questions, on nodes that `deploy` runs."""

import chain
from cluster import Cluster
from probes import BLOCK_MS
from trials import Facts, Rule, Stage, Trials
from wallets import first

TRIALS = Trials(network=lambda rig: Cluster(rig, relays=1, block_ms=BLOCK_MS))


@TRIALS.add(
    Rule("Q58", "a withdrawal took what was held", lambda it: it["got"] == 500_000, {"got": 0}),
    Rule("Q58", "an id was not paid once", lambda it: len(it["coins"]) == 1, {"coins": [1, 1]}),
    Rule("Q57", "the books do not reconcile", lambda it: it["books"] == 0, {"books": 1}),
    Rule("Q60", "a payment is not known", lambda it: it["lookup"] == 0, {"lookup": 1}),
)
def operator_takes_all(stage: Stage) -> Facts:
    rig, payer, payee = stage.cluster.rig, stage.actor("payer"), stage.actor("payee", balance=0)
    payee.must("leave")
    saved = first(payer.must("pay", payee.invoice, 500_000), "saved")
    for _ in range(2):
        rig.must("deploy", "withdraw", "relay-0", "all", payer.bank, "--id", "all")
    payee.call("sync")
    got = payee.takings(payer)
    return {
        "got": got,
        "coins": chain.coins(stage.cluster.chain, payer.bank),
        "books": rig.tool("books")[0],
        "lookup": rig.tool("payment", saved["hash"])[0],
    }
