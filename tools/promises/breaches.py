"""Breaches of command-line users' channels, across an upgrade and on towers' bad disks.

The relay's commitments are real: a restore has it publish them, and every disk is then put back.
"""

import contextlib
import signal
import subprocess
import time
from collections.abc import Iterator
from typing import Any

import chain
from cluster import Cluster, Rig, send
from judge_wallets import CLOSE_COST
from ordeals import SPLICE_WAIT, SYNCS_FAIL, SYNCS_HANG
from probes import BLOCK_MS, Probes, brief
from wallets import Line, User, first

WINDOW = 80
TURN_S = 0.15
CLAIM_TURNS = 7  # A claim takes four round trips, and its verdict one more.


class Breaches(Probes):
    def __init__(self, cluster: Cluster, with_shim: bool) -> None:
        self.due: dict[str, int] = {}
        super().__init__(cluster, with_shim)
        self.loot: dict[str, bytes] = {}
        self.orders: list[tuple[User, Line]] = []
        self.notes: list[str] = []

    def user(self, name: str, relay: int) -> User:
        user = super().user(name, relay)
        self.due[name] = user.initial
        return user

    @contextlib.contextmanager
    def all_down(self) -> Iterator[None]:
        nodes = list(self.cluster.nodes.values())
        send(nodes, signal.SIGKILL)
        yield
        for node in nodes:
            node.start()
        trouble = self.cluster.heal(nodes)
        self.see("P24", not trouble, "a node did not mend", trouble)

    def commitments(self) -> set[bytes]:
        found = chain.raw_transactions(self.cluster.chain)
        return {raw for raw, height in found if chain.parse(raw, height)["is_commitment"]}

    def steal(self, victims: list[User]) -> None:
        """Keeps the relay's current commitment of each channel, and leaves no trace."""
        with self.all_down():
            for node in self.cluster.nodes.values():
                node.copy(node.data, node.backup)
        for user in victims:
            known, file = self.commitments(), user.next_file()
            for _ in range(5):
                call = user.call("restore", "--wait", 3, text=user.words, file=file)
                if new := self.commitments() - known:
                    break
            else:
                raise RuntimeError(f"the relay published nothing: {brief(call)}")
            (self.loot[user.name],) = new
        with self.all_down():
            for node in self.cluster.nodes.values():
                node.copy(node.backup, node.data)

    def hold(self, user: User) -> None:
        call = self.payer.call(
            "pay", user.invoice, amount := 20_000 + len(self.orders), "--wait", 30
        )
        if not first(call, "saved"):
            raise RuntimeError(f"no payment: {brief(call)}")
        self.orders.append((user, first(call, "saved")))
        self.due[user.name] += amount

    def collect(self, user: User) -> None:
        call = user.call("sync", "--wait", 30)
        is_paid = call["code"] == 0 and not user.look()["open"]
        self.see("P3", is_paid, "a wake was not paid within 30 s", f"{user.name}: {brief(call)}")

    def revoke(self, user: User) -> None:
        self.hold(user)
        self.collect(user)

    def stop_in_mid_claim(self, users: list[User]) -> None:
        """The relay and the wallets take turns. Each wallet dies a turn after the one before."""
        relay, quiet = self.cluster.service("relay-1"), subprocess.DEVNULL
        send(relay, signal.SIGSTOP)
        wallets = [
            self.rig.spawn("wallet", "sync", "--wallet", user.file, stdout=quiet, stderr=quiet)
            for user in users
        ]
        time.sleep(0.5)
        while wallets:
            time.sleep(TURN_S)
            wallets.pop(0).kill()
            for wallet in wallets:
                wallet.send_signal(signal.SIGSTOP)
            send(relay, signal.SIGCONT)
            time.sleep(TURN_S)
            send(relay, signal.SIGSTOP)
            for wallet in wallets:
                wallet.send_signal(signal.SIGCONT)
        send(relay, signal.SIGCONT)

    def funding(self, user: User) -> list[str]:
        return list(chain.parse(self.loot[user.name], 0)["inputs"])

    def spender(self, outpoint: str) -> Line:
        txs = chain.transactions(self.cluster.chain)
        return next((tx for tx in txs if outpoint in tx["inputs"]), {})

    def breach(self, victims: list[User], when: str) -> None:
        """The victims sleep. Within the window only a penalty can spend a vault."""
        for user in victims:
            chain.broadcast(self.cluster.chain, self.loot[user.name])
        for user in victims:
            txid, deadline = chain.parse(self.loot[user.name], 0)["txid"], self.rig.now() + 30
            while not (closed := self.spender(self.funding(user)[0])) and self.rig.now() < deadline:
                time.sleep(0.2)
            if closed.get("txid") != txid:
                raise RuntimeError(f"{user.name}'s breach did not confirm: {closed}")
            end = closed["height"] + WINDOW
            while True:
                is_over = self.cluster.height >= end
                if (penalty := self.spender(f"{txid}:0")) or is_over:
                    break
                time.sleep(0.2)
            delay = penalty.get("height", end) - closed["height"]
            what = f"{user.name}, {when}: " + (f"{delay} blocks" if penalty else "no penalty")
            self.see("P4", delay < WINDOW, "unpunished", what)
            self.notes.append(what)

    def settle(self, users: list[User]) -> None:
        """Each payment has one end at both sides, and the chain pays each user all of its own."""
        self.mine_to(self.cluster.height + 110)
        for user in users:
            user.call("sync", "--wait", 15)
        self.payer.call("sync", "--wait", 15)
        sent = {line.get("hash"): line["status"] for line in self.payer.read("history")}
        for user, saved in self.orders:
            got = [
                line["status"] for line in user.read("history") if line.get("hash") == saved["hash"]
            ]
            ends = (sent.get(saved["hash"]), got)
            self.see(
                "P1", ends == ("delivered", ["received"]), "no outcome", f"{user.name}: {ends}"
            )
        for user in users:
            call = user.insist("leave", user.exit, "--wait", 15, tries=3)
            paid, due = sum(chain.coins(self.cluster.chain, user.exit)), self.due[user.name]
            is_fair = paid >= due if user.name in self.loot else 0 <= due - paid <= CLOSE_COST
            what = f"{user.name} is due {due}, and the chain paid {paid}: {brief(call)}"
            self.see("P9", is_fair, "wrong balance", what)

    def old_channels(self) -> None:
        """States of the old release and of the new, revoked by each, and claims that span both."""
        asleep, unspliced, spliced = (self.user(name, 1) for name in ("asleep", "old", "new"))
        claimers = [self.user(f"claimer{n}", 1) for n in range(CLAIM_TURNS)]
        victims = [asleep, unspliced, spliced]
        release = self.rig.tool("--version")[1].split()[1]
        needs_splice = [int(part) for part in release.split(".")] < [0, 7]
        self.steal(victims)
        self.revoke(asleep)
        for user in [*claimers, unspliced]:
            self.hold(user)
        self.stop_in_mid_claim(claimers)
        found = [[line["status"] for line in user.read("history")][-1:] for user in claimers]
        self.notes.append(f"claims at the upgrade: {found}")
        with self.all_down():
            self.rig.binary = self.rig.new_binary
        self.collect(unspliced)
        self.breach([asleep, unspliced], "a state of the old release")
        for user in claimers:
            self.collect(user)
        self.mine_to(self.cluster.height + SPLICE_WAIT + 5)
        for user in [*claimers, spliced]:
            user.call("sync", "--stay", "--wait", 3, harm=("kill", user.rng.uniform(0.02, 1.5)))
            user.call("sync", "--stay", "--wait", 2)
            self.revoke(user)
        old_funding = self.funding(spliced)
        self.steal([spliced])
        if needs_splice and self.funding(spliced) == old_funding:
            raise RuntimeError("an older channel was not spliced")
        self.revoke(spliced)
        self.breach([spliced], "a state after its splice")
        self.settle(victims + claimers)

    def tower_disks(self) -> None:
        """The only tower that runs has acknowledged the state, and its fsyncs then go wrong."""
        cases = [(how, restarts) for how in (SYNCS_HANG, SYNCS_FAIL) for restarts in (False, True)]
        victims = [self.user(f"victim{n}", 1) for n in range(len(cases))]
        self.steal(victims)
        for user in victims:
            self.revoke(user)
        towers = self.cluster.service("tower")
        for n, (user, (how, restarts)) in enumerate(zip(victims, cases, strict=True)):
            tower = towers[n % len(towers)]
            mates = [mate for mate in towers if mate is not tower]
            time.sleep(3)  # A tower that was not one of the first two has then copied the record.
            tower.disk_fault.write_text(how)
            self.revoke(self.payee)
            send(mates + [tower] * restarts, signal.SIGKILL)
            if restarts:
                tower.start()
            self.breach([user], f"with the fault `{how}`" + " and a restart" * restarts)
            tower.disk_fault.unlink()
            for mate in mates:
                mate.start()
            trouble = self.cluster.heal(towers)
            self.see("P24", not trouble, "a node did not mend", f"after `{how}`: {trouble}")
        self.settle([*victims, self.payee])


def play(rig: Rig, name: str) -> dict[str, Any]:
    cluster = Cluster(rig, relays=2, block_ms=BLOCK_MS, window=WINDOW)
    trial = Breaches(cluster, with_shim=name == "tower-disks")
    rig.thread(trial.tower_disks if name == "tower-disks" else trial.old_channels).join()
    return {"observations": trial.seen, "commands": trial.record["calls"], "notes": trial.notes}
