"""Commands that are killed at each step, and what their users do next."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import chain
from cluster import PENALTY_WINDOW, Cluster, Rig
from judge_wallets import CLOSE_COST
from probes import BLOCK_MS, Probes, brief
from wallets import Line, User, first

OWN = ("spendable", "pending", "closing", "on_chain")
NEW_MONEY = 300_000
STEPS_AT_ONCE, MAX_STEPS = 8, 80


class CutShort(Probes):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self.notes: list[str] = []

    def sweep(self, trial: Callable[[int], bool]) -> None:
        """A trial for each sync of a command, until one says that the command was not killed."""
        killed: list[bool] = []
        while all(killed):
            if len(killed) >= MAX_STEPS:
                raise RuntimeError(f"{trial.__name__} never comes to its end")
            steps = range(len(killed) + 1, len(killed) + 1 + STEPS_AT_ONCE)
            with ThreadPoolExecutor(STEPS_AT_ONCE) as pool:
                killed += pool.map(trial, steps)
        if not any(killed):
            raise RuntimeError(f"{trial.__name__} killed nothing")
        self.notes.append(f"{trial.__name__}: {sum(killed)} kills")

    def wait(self, blocks: int) -> None:
        height = self.cluster.height + blocks
        while self.cluster.height < height and not self.rig.is_closed:
            time.sleep(0.05)

    def sent(self, user: User) -> int:
        return sum(chain.coins(self.cluster.chain, user.exit))

    def has(self, user: User) -> int:
        balance = user.look()["balance"]
        return sum(balance[part] for part in OWN)

    def finish_leave(self, user: User) -> None:
        """The same command, again and again, with no `sync`."""
        end = self.cluster.height + 3 * PENALTY_WINDOW
        while (call := user.call("leave", user.exit))["code"] and self.cluster.height < end:
            self.wait(5)
        self.see("P22", call["code"] == 0, "it cannot leave", f"{user.name}: {brief(call)}")

    def see_kept(self, user: User, promise: str, what: str) -> None:
        """The new money is the wallet's, and has not followed the old."""
        self.wait(4)
        user.call("sync")
        has, sent = self.has(user), self.sent(user)
        self.see(
            promise,
            sent <= user.initial and has >= NEW_MONEY - CLOSE_COST,
            "new money went to the address of an old leave",
            f"{user.name} has {has}, and the address {sent} for {user.initial}: {what}",
        )

    def leave_then_deposit(self, step: int) -> bool:
        user = self.user(f"depositor{step}", step % 2)
        cut = user.call("leave", user.exit, kill_at=("SYNC", step))
        self.wait(10)
        call = user.insist("deposit", "--faucet", NEW_MONEY, tries=3)
        self.see("P14", call["code"] == 0, "a deposit failed", f"{user.name}: {brief(call)}")
        self.see_kept(user, "P22", brief(call))
        return bool(cut["code"] < 0)

    def leave_then_restore(self, step: int) -> bool:
        """A file is handed over in mid-leave. The heir finishes it, comes back, and is lost."""
        user = self.user(f"restorer{step}", step % 2)
        old, new, estate = user.file, user.next_file(), self.rig.dir / f"{user.name}.estate"
        user.call("close")
        user.call("leave", user.exit)
        code = first(user.call("heir", file=new, text=user.words), "heir")["code"]
        must(user.insist("hand-over", code, estate, tries=3))
        user.file = new
        must(user.call("inherit", estate))
        self.wait(PENALTY_WINDOW)
        for _ in range(2):
            user.call("sync")
            self.wait(3)
        self.finish_leave(user)
        must(user.call("deposit", "--faucet", NEW_MONEY))
        user.file = old
        cut = user.call("restore", text=user.words, kill_at=("SYNC", step))
        call = user.insist("restore", text=user.words, tries=3) if cut["code"] else cut
        self.see("P20", call["code"] == 0, "a restore failed", f"{user.name}: {brief(call)}")
        user.call("sync")
        self.see_kept(user, "P20", brief(call))
        return bool(cut["code"] < 0)

    def claim_then_leave(self, step: int) -> bool:
        """A shop with no money is killed in mid-claim, closes, and leaves."""
        shop = User(self.cluster, self.record, f"shop{step}").open(step % 2, 0)
        payer = self.user(f"customer{step}", 1)
        must(payer.call("pay", shop.invoice, NEW_MONEY))
        cut = shop.call("sync", kill_at=("SYNC", step))
        shop.call("close")
        for _ in range(2):
            self.wait(4)
            shop.call("sync")
        got = sum(line["amount"] for line in shop.read("history") if line["status"] == "received")
        has = self.has(shop)
        what = f"{shop.name} has received {got}"
        self.see("P9", has >= got - CLOSE_COST, "wrong balance", f"{what}, and has {has}")
        self.finish_leave(shop)
        sent = self.sent(shop)
        self.see("P22", sent >= got - CLOSE_COST, "leave left money behind", f"{what}; sent {sent}")
        return bool(cut["code"] < 0)


def must(call: Line) -> None:
    if call["code"]:
        raise RuntimeError(f"{call['file']}: {brief(call)}")


def play(rig: Rig, name: str) -> dict[str, Any]:
    trials = CutShort(Cluster(rig, relays=2, block_ms=BLOCK_MS // 2))
    for thread in [
        rig.thread(trials.sweep, trial)
        for trial in (trials.leave_then_deposit, trials.leave_then_restore, trials.claim_then_leave)
    ]:
        thread.join()
    return {"observations": trials.seen, "commands": trials.record["calls"], "notes": trials.notes}
