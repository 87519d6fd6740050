"""A network's only relay is replaced and switched off, while its phones sleep."""

import contextlib
import math
import socket
import time
from collections.abc import Iterator
from typing import Any

from cluster import Cluster, Node, Rig
from judge_wallets import LIMIT_S
from probes import brief
from wallets import User, first, new_record

STEP_S = 120


def operate(rig: Rig, step: str) -> None:
    deadline = rig.now() + STEP_S
    while (result := rig.tool("deploy", *step.split()))[0]:
        if rig.now() > deadline:
            raise RuntimeError(f"{step}: {result[1][-400:]}")
        time.sleep(1)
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


def play(rig: Rig, name: str) -> dict[str, Any]:
    cluster, record = Cluster(rig, relays=1, block_ms=250), new_record()
    sleepers = [User(cluster, record, name).open(0, 1000) for name in ("unaware", "left", "aware")]
    _, left, aware = sleepers
    left.call("leave", left.exit)
    operate(rig, "add-relay")
    aware.call("sync", "--stay", "--wait", 2)
    payer = User(cluster, record, "payer").open(1, 1_000_000)
    for user in sleepers:
        if not first(call := payer.call("pay", user.invoice, 2500), "saved"):
            raise RuntimeError(f"no payment: {brief(call)}")
    for step in ("drain relay-0", "retire relay-0 --force", "remove relay-0"):
        operate(rig, step)
    seen, notes = [], []

    def wake(user: User) -> None:
        sync = user.call("sync", "--wait", LIMIT_S + 5)
        waited = first(sync, "received").get("t", math.inf) - sync["start"]
        notes.append(f"{user.name} waited {waited:.0f} s")
        what = f"{user.name}, whose relay was replaced: {brief(sync)}"
        seen.append(("P3", waited <= LIMIT_S, "a wake was not paid within 30 s", what))
        sync = user.call("sync")
        statuses = [line["status"] for line in user.read("history")]
        is_back = sync["code"] == 0 and statuses.count("received") == 1
        seen.append(("P26", is_back, "a sleeper is cut off", f"{user.name}: {brief(sync)}"))

    with switched_off(cluster.service("relay-0")):
        for thread in [rig.thread(wake, user) for user in sleepers]:
            thread.join()
    return {"observations": seen, "commands": record["calls"], "notes": notes}
