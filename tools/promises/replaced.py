"""A network's only relay is replaced and switched off, while its phones sleep."""

import contextlib
import itertools
import math
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import chain
from cluster import Cluster, Node, Rig
from judge_wallets import LIMIT_S
from probes import brief
from trials import Actor, Facts, Rule, Stage, Trials
from wallets import first

STEP_S, PRICE = 180, 2500
TRIALS = Trials(network=lambda rig: Cluster(rig, relays=1, block_ms=250))


def operate(rig: Rig, step: str) -> None:
    deadline = rig.now() + STEP_S
    while (result := rig.tool("deploy", *step.split()))[0]:
        if rig.now() > deadline:
            raise RuntimeError(f"{step}: {result[1][-400:]}")
        time.sleep(1)
    rig.must("deploy", "apply")


def empty_and_remove(rig: Rig, relay: str, address: str) -> None:
    """Its closes pay out one by one, and `remove` refuses a relay that has money."""
    deadline, numbers = rig.now() + STEP_S, itertools.count()
    while (result := rig.tool("deploy", "remove", relay))[0]:
        if rig.now() > deadline:
            raise RuntimeError(f"remove {relay}: {result[1][-400:]}")
        rig.tool("deploy", "withdraw", relay, "all", address, "--id", f"last{next(numbers)}")
        time.sleep(2)
    rig.must("deploy", "apply")


@contextlib.contextmanager
def switched_off(nodes: list[Node]) -> Iterator[None]:
    """Their ports no longer refuse: no datagram is read, and a full backlog drops each dial."""
    with contextlib.ExitStack() as sockets:
        for node in nodes:
            host, port = node.settings["listen"].rsplit(":", 1)
            address = (host, int(port))
            sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(address)
            sockets.enter_context(socket.create_server(address, backlog=0))
            sockets.enter_context(socket.create_connection(address))
        yield


@TRIALS.add(
    Rule(
        "P3",
        "a wake was not paid within 30 s",
        lambda it: max(it["waits"]) <= LIMIT_S,
        {"waits": [5, LIMIT_S + 1, 9]},
    ),
    Rule(
        "P26", "a sleeper is cut off", lambda it: all(it["are_back"]), {"are_back": [True, False]}
    ),
    Rule("Q50", "a relay was removed with its money", lambda it: it["taken"], {"taken": 0}),
)
def replaced(stage: Stage) -> Facts:
    cluster, rig = stage.cluster, stage.cluster.rig
    sleepers = [stage.actor(name, balance=1000) for name in ("unaware", "left", "aware")]
    _, left, aware = sleepers
    left.call("leave", left.exit)
    operate(rig, "add-relay")
    aware.call("sync", "--stay", "--wait", 2)
    payer = stage.actor("payer", relay=1)
    for user in sleepers:
        if not first(call := payer.call("pay", user.invoice, PRICE), "saved"):
            raise RuntimeError(f"no payment: {brief(call)}")
    for step in ("drain relay-0", "retire relay-0 --force"):
        operate(rig, step)
    empty_and_remove(rig, "relay-0", payer.bank)

    def wake(user: Actor) -> tuple[float, bool]:
        sync = user.call("sync", "--wait", LIMIT_S + 5)
        waited = first(sync, "received").get("t", math.inf) - sync["start"]
        return waited, user.call("sync")["code"] == 0 and user.amounts("received") == [PRICE]

    with switched_off(cluster.service("relay-0")), ThreadPoolExecutor() as pool:
        waits, are_back = zip(*pool.map(wake, sleepers), strict=True)
    taken = sum(chain.coins(cluster.chain, payer.bank))
    return {"waits": waits, "are_back": are_back, "taken": taken}
