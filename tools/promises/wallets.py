"""Users of the real command line. Every command, and all that it printed, goes into a record."""

import contextlib
import itertools
import json
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypedDict, Unpack

import chain
from cluster import PENALTY_WINDOW, Cluster, Rig
from judge_wallets import DONE, EQUAL, OPEN
from ordeals import NEED_SHIM, ORDEALS
from scripts import MARGIN

Line = dict[str, Any]
Harm = (
    tuple[str, float | str] | None
)  # "kill" or "pause", after so many seconds or at a line of that kind.
BALANCE = 20_000_000
# For those whose channels close, so that a run can outlast their holds.
MEDIUM_LIFE = MARGIN + 370
KILLER = Path(__file__).with_name("kill_at.c")
RESTORE_TRIES = 6


class Options(TypedDict, total=False):
    file: str
    text: str
    tag: str


def new_record() -> dict[str, Any]:
    return {
        key: []
        for key in (
            "calls",
            "orders",
            "withdrawals",
            "deposits",
            "snapshots",
            "moves",
            "steps",
            "users",
            "upgrades",
        )
    }


def first(call: Line, kind: str) -> Line:
    return next((line for line in call["lines"] if line.get("kind") == kind), {})


def paid_hashes(history: list[Line]) -> list[str]:
    return [line["hash"] for line in history if line["status"] in ("delivered", "received")]


class User:
    def __init__(
        self, cluster: Cluster, record: dict[str, Any], name: str, habit: str = "trader"
    ) -> None:
        self.cluster, self.rig, self.record, self.name, self.habit = (
            cluster,
            cluster.rig,
            record,
            name,
            habit,
        )
        self.rng, self.numbers = self.rig.rng(name), itertools.count(1)
        self.binary = self.rig.binary
        self.env: dict[str, str] = {}
        self.files: list[str] = []
        self.repeatable: list[Line] = []
        self.file = self.next_file()
        self.bank, self.exit = chain.strangers_address(self.rng), chain.strangers_address(self.rng)

    def next_file(self) -> str:
        self.files.append(f"{self.name}-{len(self.files)}")
        return self.files[-1]

    def call(
        self,
        *args: object,
        file: str = "",
        harm: Harm = None,
        text: str = "",
        tag: str = "",
        is_kept: bool = True,
        kill_at: tuple[str, int] | None = None,
    ) -> Line:
        if args[0] in ("hand-over", "restore"):  # Each has only so many tries.
            with self.cluster.blackout:
                pass
        if is_kept and self.binary != self.rig.binary:
            self.upgrade()
        call: Line = {
            "user": self.name,
            "file": file or self.file,
            "is_main": file in ("", self.file),
            "tag": tag,
            "is_old": self.binary != self.rig.new_binary,
            "harm": "",
            "lines": [],
            "args": [str(arg)[:40] for arg in args],
            "start": self.rig.now(),
            "height": self.cluster.height,
        }
        env = dict(self.env)
        if kill_at:
            env["LD_PRELOAD"] = f"{self.rig.build_shim(KILLER)} {env.get('LD_PRELOAD', '')}"
            env[f"KILL_AT_{kill_at[0]}"] = str(kill_at[1])
        child = self.rig.spawn(
            "wallet",
            *args,
            "--json",
            "--wallet",
            call["file"],
            binary=self.binary,
            env=env,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        assert child.stdin
        assert child.stdout
        assert child.stderr

        def strike(kind: str) -> None:
            if child.poll() is None:
                call["harm"] = kind
                child.send_signal(signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
                if kind == "pause":
                    time.sleep(3)
                    child.send_signal(signal.SIGCONT)

        timers = [threading.Timer(150, strike, ["hung"])]
        timers += (
            [threading.Timer(harm[1], strike, [harm[0]])]
            if harm and not isinstance(harm[1], str)
            else []
        )
        for timer in timers:
            timer.daemon = True
            timer.start()
        if is_kept and self.binary != self.rig.new_binary:
            self.cluster.commands.add(strike)
        with child:
            with contextlib.suppress(BrokenPipeError), child.stdin:
                child.stdin.write(text)
            for raw in (raw for raw in child.stdout if raw.endswith("\n")):
                if harm and f'"kind":"{harm[1]}"' in raw:
                    strike(harm[0])
                try:
                    call["lines"].append(
                        self.parse(raw) | {"t": self.rig.now(), "at_height": self.cluster.height}
                    )
                except (ValueError, TypeError, AttributeError):
                    call["lines"].append({"kind": "not JSON", "text": raw})
            call["errors"] = child.stderr.read()[-400:]
        self.cluster.commands.discard(strike)
        for timer in timers:
            timer.cancel()
        call |= {"end": self.rig.now(), "code": child.returncode, "end_height": self.cluster.height}
        if is_kept or call["code"]:
            self.record["calls"].append(call)
        return call

    def parse(self, raw: str) -> Line:
        """An id must be a string, except from an earlier release. The record has it as a number."""
        line: Line = json.loads(raw)
        for part in (line, line.get("event", {})):
            if isinstance(part.get("id"), str):
                part["id"] = int(part["id"])
            elif part.get("id") is not None and self.binary == self.rig.new_binary:
                return {"kind": "a number for an id", "text": raw}
        return line

    def upgrade(self) -> None:
        """Reads the wallet with the old program and then with the new, with nothing in between."""
        readings = []
        for binary in (self.binary, self.rig.binary):
            self.binary = binary
            lines = [
                line
                for command in ("balance", "words", "invoice")
                for line in self.call(command, is_kept=False)["lines"]
            ]
            lines += self.read("history") + self.read("events")
            readings.append(
                [
                    {key: value for key, value in line.items() if key not in ("t", "at_height")}
                    for line in lines
                ]
            )
        self.record["upgrades"].append({"user": self.name, "old": readings[0], "new": readings[1]})

    def harm(self, longest: float = 0.12) -> Harm:
        draw = self.rng.random()
        return (
            ("kill", self.rng.uniform(0.005, longest))
            if draw < 0.3
            else ("pause", self.rng.uniform(0.005, longest))
            if draw < 0.32
            else None
        )

    def insist(
        self, *args: object, harm: Harm = None, tries: int = 1, **options: Unpack[Options]
    ) -> Line:
        """Gives a command again if it was killed, and up to `tries` times if it failed."""
        while (call := self.call(*args, harm=harm, **options))["code"] not in DONE and (
            call["code"] < 0 and (harm or call["harm"] == "kill") or (tries := tries - 1) > 0
        ):
            harm = self.harm() if call["code"] < 0 else None
            time.sleep(0 if call["code"] < 0 else 1)
            if args[0] in ("pay", "withdraw", "deposit") and self.rng.random() < 0.3:
                self.call("sync", "--wait", 10, file=call["file"])
        return call

    def open(self, relay: int, balance: int) -> "User":
        self.initial, self.relay = balance, relay
        call = self.insist("new", "--relay", relay, "--balance", balance, tries=3)
        if call["code"]:
            raise RuntimeError(f"no wallet: {call['errors']}")
        self.words = first(self.call("words", is_kept=False), "words")["words"]
        self.invoice = first(self.call("invoice", is_kept=False), "invoice")["invoice"]
        return self

    def read(self, command: str, file: str = "") -> list[Line]:
        return [
            line
            for line in self.call(command, "--limit", 1_000_000, file=file, is_kept=False)["lines"]
            if line["kind"] != "error"
        ]

    def look(self, sync: Line | None = None, file: str = "") -> Line:
        balance, history = (
            first(self.call("balance", file=file, is_kept=False), "balance"),
            self.read("history", file),
        )
        balance = {
            key: value for key, value in balance.items() if key not in ("kind", "t", "at_height")
        }
        snapshot = {
            "user": self.name,
            "file": file or self.file,
            "t": self.rig.now(),
            "balance": balance,
            "sync": sync and {key: sync[key] for key in ("start", "end", "height", "code")},
            "total": sum(line["change"] for line in history),
            "open": [line for line in history if line["status"] in OPEN],
        }
        self.record["snapshots"].append(snapshot)
        return snapshot

    def order(self, payee: "User", forbidden: str = "") -> Line:
        rng, number = self.rng, next(self.numbers)
        life = (
            MARGIN + rng.randint(15, 30)
            if rng.random() < (0.6 if payee.habit == "sleeper" else 0.04)
            else 43_200
        )
        order = {
            "memo": f"{self.name}/{number}",
            "payer": self.name,
            "payee": payee.name,
            "invoice": payee.invoice,
            "start": self.rig.now(),
            "amount": rng.randint(300_000, 1_500_000)
            if rng.random() < 0.01
            else rng.randint(1, 3000),
            "forbidden": forbidden,
            "is_old": self.binary != self.rig.new_binary,
            "life": min(life, MEDIUM_LIFE)
            if self.habit in ("roamer", "closer", "wanderer")
            else life,
            "id": number if rng.random() < 0.5 else None,
        }
        self.record["orders"].append(order)
        return order

    def pay(self, order: Line, *options: object, harm: Harm = None, file: str = "") -> Line:
        options += ("--id", order["id"]) if order["id"] else ()
        return self.insist(
            "pay",
            order["invoice"],
            order["amount"],
            "--memo",
            order["memo"],
            "--expiry",
            order["life"],
            *options,
            tag=order["memo"],
            harm=harm,
            file=file,
        )

    def trade(self, users: list["User"]) -> None:
        rng, others = self.rng, [user for user in users if user is not self]
        if rng.random() < 0.25:
            sync = self.call("sync", "--wait", 35, harm=self.harm())
            if not sync["harm"] and rng.random() < 0.4:
                self.look(sync)
        elif self.repeatable and rng.random() < 0.08:
            self.pay(rng.choice(self.repeatable), "--wait", 10, harm=self.harm())
        else:
            order = self.order(others[0] if rng.random() < 0.4 else rng.choice(others))
            # Before 0.7.0, the repeat of an order with no id that had succeeded was a new one.
            self.repeatable += [order] if order["id"] or self.binary == self.rig.new_binary else []
            harm = ("kill", "saved") if rng.random() < 0.05 else self.harm()
            self.pay(order, *(["--offline"] if rng.random() < 0.1 else ["--wait", 10]), harm=harm)

    def use_old_file(self, file: str, status: str, payee: "User") -> None:
        self.pay(self.order(payee, forbidden=status), "--wait", 5, file=file)
        self.look(file=file)

    def restore(self, payee: "User") -> None:
        """Half the phones are lost just after a sync, which must have saved their history."""
        is_synced = self.rng.random() < 0.5 and not self.call("sync", "--wait", 10)["code"]
        before, start = self.read("history") if is_synced else [], self.rig.now()
        old, self.file = self.file, self.next_file()
        # No diary has what an earlier release paid.
        self.repeatable = [order for order in self.repeatable if not order["is_old"]]
        harm, tries = self.harm(4), RESTORE_TRIES
        while (call := self.insist("restore", text=self.words, harm=harm))["code"]:
            harm = None
            # No restore can succeed with a dead chain, so such a try does not count.
            if "no answer from the chain" in call["errors"] and self.cluster.outwait_dead_chain():
                continue
            if not (tries := tries - 1):
                break
            time.sleep(1)
        self.record["moves"].append(
            {
                "kind": "restore",
                "user": self.name,
                "code": call["code"],
                "errors": call["errors"],
                "start": start,
                "end": call["end"],
                "is_old": call["is_old"],
                "before": paid_hashes(before),
                "after": paid_hashes(self.read("history")),
            }
        )
        if not call["code"]:
            self.use_old_file(old, "superseded", payee)

    def hand_over(self, payee: "User") -> None:
        old, new, estate = self.file, self.next_file(), self.rig.dir / f"{self.files[-1]}.estate"
        before = self.read("history")
        code = first(self.insist("heir", file=new, text=self.words, harm=self.harm()), "heir")[
            "code"
        ]
        call = self.insist("hand-over", code, estate, harm=self.harm(3), tries=8)
        if not call["code"]:
            self.file = new
            call = self.insist("inherit", estate, harm=self.harm())
            self.use_old_file(old, "handed over", payee)
        self.record["moves"].append(
            {
                "kind": "handover",
                "user": self.name,
                "code": call["code"],
                "errors": call["errors"],
                "before": [line.get("hash") for line in before],
                "after": [line.get("hash") for line in self.read("history")],
            }
        )

    def copy(self, payee: "User") -> None:
        pair, folder = [self.file, self.next_file()], self.rig.dir / "net" / "wallets"
        for suffix in ("", "-wal", "-lock"):
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(
                    folder / f"{pair[0]}.wallet{suffix}", folder / f"{pair[1]}.wallet{suffix}"
                )
        self.file, other = self.rng.sample(pair, 2)
        if (
            self.pay(self.order(payee), "--offline")["code"] == 0
        ):  # The first to be written keeps the mark.
            self.use_old_file(other, "a copy", payee)

    def withdraw(self) -> None:
        number = next(self.numbers)
        order: Line = {
            "user": self.name,
            "amount": 10_000 + number,
            "id": number if self.rng.random() < 0.5 else None,
            "tag": f"{self.name}/{number}",
        }
        self.record["withdrawals"].append(order)
        self.insist(
            "withdraw",
            order["amount"],
            self.bank,
            *(["--id", number] if order["id"] else []),
            tag=order["tag"],
            harm=self.harm(3),
            tries=3,
        )

    def deposit(self) -> None:
        number = next(self.numbers)
        self.record["deposits"].append(
            {"user": self.name, "amount": 500_000 + number, "tag": f"{self.name}/{number}"}
        )
        self.insist(
            "deposit",
            "--faucet",
            500_000 + number,
            tag=f"{self.name}/{number}",
            harm=self.harm(3),
            tries=10,
        )

    def close(self, wait: int, harm: Harm) -> None:
        """Any but the first must name its channel."""
        if (call := self.call("close", "--wait", wait, harm=harm))["code"] == EQUAL:
            number = first(call, "equal_order")["next"]
            self.call("close", "--channel", number, "--wait", wait, harm=harm)

    def live(self, users: list["User"], over: threading.Event) -> None:
        rng = self.rng
        while not over.wait(
            rng.uniform(0, {"merchant": 5, "sleeper": 40, "leaver": 3}.get(self.habit, 1.6))
        ):
            draw = rng.random()
            if self.habit == "merchant":
                self.call("sync", "--stay", "--wait", rng.choice([3, 10, 35]), harm=self.harm(5))
            elif self.habit == "sleeper":
                sync = self.call("sync", "--wait", 35, harm=self.harm(0.1))
                self.look(None if sync["harm"] else sync)
            elif (
                self.habit == "leaver"
            ):  # It withdraws with no channel, from coins that it has only just got.
                self.insist("leave", "--wait", 20, harm=self.harm(2), tries=2)
                self.withdraw()
                self.withdraw()
                self.deposit()
                self.look()
            elif self.habit == "roamer" and draw < 0.12:
                rng.choice([self.restore, self.hand_over, self.copy])(users[0])
            elif self.habit == "banker" and draw < 0.15:
                rng.choice([self.withdraw, self.withdraw, self.deposit])()
            elif self.habit == "closer" and draw < 0.04:
                self.close(10, self.harm(1))
            elif (
                self.habit == "wanderer" and draw < 0.3
            ):  # Each of these may find the last one unfinished.
                deed = rng.choice(["close", "leave", "restore", "withdraw", "deposit"])
                if deed == "close":
                    self.close(rng.choice([1, 10]), self.harm(2))
                elif deed == "leave":
                    self.call(deed, "--wait", rng.choice([1, 10]), harm=self.harm(2))
                elif deed == "restore":
                    self.restore(users[0])
                rng.choice([self.withdraw, self.withdraw, self.deposit])()
            else:
                self.trade(users)

    def is_settled(self) -> bool:
        snapshot = self.look(self.call("sync", "--wait", 10))
        if snapshot["balance"].get("status") == "closed":  # It has left.
            self.call("deposit", "--wait", 10)
        return (
            snapshot["balance"].get("status") == "open"
            and not snapshot["open"]
            and not snapshot["balance"]["closing"]
        )

    def cash_out(self) -> None:
        left = self.insist("leave", self.exit, "--wait", 15, tries=4)
        self.record["users"].append(
            {
                "name": self.name,
                "habit": self.habit,
                "initial": self.initial,
                "relay": f"relay-{self.relay}",
                "file": self.file,
                "last": self.look(),
                "left": {"code": left["code"], "errors": left["errors"]},
                "events": {
                    file: [line["event"] for line in self.read("events", file)]
                    for file in self.files
                },
                "history": {file: self.read("history", file) for file in self.files},
                "exit_coins": chain.coins(self.cluster.chain, self.exit),
                "bank_coins": chain.coins(self.cluster.chain, self.bank),
            }
        )


def operate(cluster: Cluster, record: dict[str, Any]) -> None:
    """An operator's day, from docs/operating/deploy.md.

    A step that is refused is tried again, as it may have to wait.
    """
    for step in (
        "restart",
        "add-group",
        "add-tower group-1",
        "open-group group-1",
        "retire-group group-0",
        "remove-group group-0",
        "add-relay",
        "drain relay-0",
    ):
        start = cluster.rig.now()
        while (
            (result := cluster.rig.tool("deploy", *step.split()))[0]
            and step != "restart"
            and cluster.rig.now() < start + 90
        ):
            time.sleep(2)
        result = cluster.rig.tool("deploy", "apply") if not result[0] else result
        time.sleep(5)
        record["steps"].append(
            {
                "step": step,
                "code": result[0],
                "output": result[1][-300:],
                "start": start,
                "end": cluster.rig.now(),
            }
        )


def rotate(cluster: Cluster, record: dict[str, Any]) -> None:
    """Every key of docs/operating/keys.md. Each command is killed twice, and then given again."""
    rig, rng = cluster.rig, cluster.rig.rng("rotations")
    for names in (
        ["relay-0", "tower-0"],
        ["authority", "--new-key", str(rig.dir / "signing-2.key")],
        ["relay-1", "tower-1", "tower-2", "--key", str(rig.dir / "signing-2.key")],
    ):
        start = rig.now()
        for most_s in (1, 20):
            quiet = subprocess.DEVNULL
            child = rig.spawn("deploy", "rotate", *names, stdout=quiet, stderr=quiet)
            time.sleep(rng.uniform(0, most_s))
            child.kill()
            child.wait()
        code, output = rig.tool("deploy", "rotate", *names)
        step = {"step": f"rotate {names[0]}", "code": code, "output": output[-300:]}
        record["steps"].append(step | {"start": start, "end": rig.now()})


OPERATIONS = {"operator": operate, "rotation": rotate}


def count_grants(cluster: Cluster, record: dict[str, Any]) -> None:
    """A history cannot say how often the faucet paid: a coin that leaves can be deposited again."""
    grants = chain.grants(cluster.chain)
    for order in record["deposits"]:
        keys = {
            chain.key_of(line["address"]).hex()
            for call in record["calls"]
            if call["tag"] == order["tag"] and (line := first(call, "address"))
        }
        order["grants"] = sum(grants.count((order["amount"], key)) for key in keys)


def play(rig: Rig, name: str) -> dict[str, Any]:
    has_faults, record, over = name not in OPERATIONS, new_record(), threading.Event()
    cluster = Cluster(rig, relays=3 if name == "wallets" else 2, block_ms=1000)
    record["first_release"] = rig.tool("--version")[1].split()[1]
    habits = ["merchant"] + ["sleeper"] * 2 + ["trader"] * 9
    if name in ORDEALS:
        cluster.adopt(with_shim=name in NEED_SHIM)
        habits += ["roamer", "banker"] * 3 + ["leaver", "closer", "wanderer"] * 2
    elif has_faults:
        cluster.adopt()
        habits += (
            ["merchant", "sleeper"]
            + ["roamer"] * 8
            + ["banker"] * 4
            + ["leaver"] * 3
            + ["closer"] * 2
            + ["wanderer"] * 5
            + ["trader"] * 6
        )
    users = [User(cluster, record, f"{habit}{n}", habit) for n, habit in enumerate(habits)]
    users[0].open(0, 0)  # The first makes the key file.
    with ThreadPoolExecutor(len(users)) as pool:
        list(
            pool.map(
                lambda n: users[n].open(
                    n % cluster.relays, 0 if habits[n] in ("merchant", "sleeper") else BALANCE
                ),
                range(1, len(users)),
            )
        )
        threads = [rig.thread(user.live, users, over) for user in users]
        if name in ORDEALS:
            ORDEALS[name](cluster)
        elif has_faults:
            threads += [
                rig.thread(cluster.sabotage, service, over)
                for service in ("chain", "tower", "relay-0", "relay-1", "relay-2")
            ]
            time.sleep(125)
        else:
            OPERATIONS[name](cluster, record)
        over.set()
        for thread in threads:
            thread.join()

        def settle(seconds: float) -> bool:
            deadline = rig.now() + seconds
            while (
                not (is_settled := all(list(pool.map(User.is_settled, users))))
                and rig.now() < deadline
            ):
                time.sleep(2)
            return is_settled

        if has_faults:
            chain.set_block_ms(cluster.control, 300)
        if (
            not settle(30 if has_faults else 70) and has_faults
        ):  # Outlast the holds of closed channels.
            chain.set_block_ms(cluster.control, 50)
            time.sleep(0.05 * (MEDIUM_LIFE + 2 * PENALTY_WINDOW))
            chain.set_block_ms(cluster.control, 300)
            settle(45)
        list(pool.map(User.cash_out, users))
    count_grants(cluster, record)
    for order in record["orders"]:
        del order["invoice"]
    deaths = [
        node.name
        for node in cluster.nodes.values()
        if has_faults and (node.process.poll() is not None or "panicked" in node.log.read_text())
    ]
    return record | {"faults": cluster.faults, "deaths": deaths, "block_ms": cluster.block_ms}
