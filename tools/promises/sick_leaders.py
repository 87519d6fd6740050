"""A leader that is alive and of no use, beside two sound replicas."""

import contextlib
import math
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import Cluster, Node, Rig, send
from judge_wallets import LIMIT_S
from probes import Probes, brief
from wallets import User, first

PAIRS = 12
AMOUNT = 900_000  # It needs a top-up, which has the most commits in a row.
SLOW_SYNCS = "-2400 always sync"  # Just too quick to be taken for a dead disk.


class SickLeader(Probes):
    def leader(self, relay: str) -> Node:
        return next(node for node in self.cluster.service(relay) if node.leads())

    def payer_or_payee(self, n: int) -> User:
        return User(self.cluster, self.record, f"user{n}").open(0, 1_000_000 * (n < PAIRS))

    def slow_disk(self) -> None:
        self.leader("relay-0").disk_fault.write_text(SLOW_SYNCS)

    def unread_log(self, pipes: contextlib.ExitStack) -> None:
        """Each replica logs to a pipe, as under systemd. The leader's fills up."""
        for node in self.cluster.service("relay-0"):
            send([node], signal.SIGKILL)
            node.log = self.rig.dir / f"{node.name}.pipe"
            os.mkfifo(node.log)
            pipes.callback(os.close, os.open(node.log, os.O_RDONLY | os.O_NONBLOCK))
            node.start()
        if trouble := self.cluster.heal(self.cluster.service("relay-0")):
            raise RuntimeError(trouble)
        self.payer.call("pay", self.payee.invoice, 100)
        pipe = os.open(self.leader("relay-0").log, os.O_WRONLY | os.O_NONBLOCK)
        pipes.callback(os.close, pipe)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, b".")
        peer = self.leader("relay-1")  # Its death gives the leader something to log.
        send([peer], signal.SIGKILL)
        peer.start()

    def pay(self, payer: User, payee: User, delay: float) -> None:
        time.sleep(delay)
        pay = payer.call("pay", payee.invoice, AMOUNT)
        sync = payee.call("sync", "--wait", LIMIT_S + 2) if first(pay, "saved") else pay
        waited = first(sync, "received").get("t", math.inf) - sync["start"]
        what = f"{payee.name}, after {waited:.0f} s: {brief(sync)}"
        self.see("P3", waited <= LIMIT_S, "a wake was not paid within 30 s", what)


def play(rig: Rig, name: str) -> dict[str, Any]:
    cluster = Cluster(rig, relays=2, block_ms=1000, window=1800)
    trial = SickLeader(cluster, with_shim=name == "leader-disk")
    with ThreadPoolExecutor(2 * PAIRS) as pool, contextlib.ExitStack() as pipes:
        users = list(pool.map(trial.payer_or_payee, range(2 * PAIRS)))
        if name == "leader-disk":
            trial.slow_disk()
        else:
            trial.unread_log(pipes)
        list(pool.map(trial.pay, users[:PAIRS], users[PAIRS:], range(PAIRS)))
    return {"observations": trial.seen, "commands": trial.record["calls"]}
