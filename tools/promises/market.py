"""A market: tickets, notes, orders, cancelling, refunds and statements, while nodes fail.

Commands are killed, phones are lost and handed over, and all clocks run through days
together. A sale's memo names it. The record has what each command said of it, and the histories.
"""

import contextlib
import csv
import datetime
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import Cluster, Rig, own_subnet
from judge_wallets import OPEN
from scripts import MARGIN
from wallets import BALANCE, Line, User, first, new_record

LENGTH_S, BUYERS, CAP, PURSE = 150, 10, 1500, 3000
CLOCK = Path(__file__).with_name("shift_clock.c")
# Summer time begins in London on the next day, and ends in Lord Howe a week later.
FIRST_DAY = datetime.datetime(2027, 3, 27, 12, tzinfo=datetime.UTC)
ZONES = ["Europe/London", "Australia/Lord_Howe", "Asia/Kathmandu", "Pacific/Pago_Pago"]
MEMOS = ["tea", "=1+1", "@a;=b", '-2,"x"', "a\r\n+b", "\x1b[2J\u202e", "\t007"]
WAYS = ["ticket", "ticket", "ticket", "open", "open", "bound", "bound", "short", "cancel", "stale"]


def said(call: Line, *kinds: str) -> Line:
    return next((line for line in call["lines"] if line["kind"] in kinds), {})


class Calendar:
    """The wall clock of all phones and servers, as a phone takes its date from its relay."""

    def __init__(self, rig: Rig) -> None:
        self.link, self.lock, self.shift_s = rig.dir / "clock", threading.Lock(), 0
        self.env = {"LD_PRELOAD": str(rig.build_shim(CLOCK)), "SHIFT_CLOCK_LINK": str(self.link)}
        self.move(max(0, int(FIRST_DAY.timestamp() - time.time())))

    def move(self, seconds: int) -> None:
        with self.lock:
            later = self.link.with_suffix(".next")
            later.symlink_to(str(self.shift_s + seconds))
            later.replace(self.link)
            self.shift_s += seconds


class Person(User):
    def __init__(
        self, cluster: Cluster, record: dict[str, Any], name: str, habit: str, calendar: Calendar
    ) -> None:
        super().__init__(cluster, record, name, habit)
        self.zone, self.in_hand = self.rng.choice(ZONES), threading.RLock()
        self.calendar, self.env = calendar, calendar.env

    def must(self, *args: object, file: str = "", text: str = "") -> Line:
        call = self.insist(*args, file=file, text=text, harm=self.harm(1), tries=12)
        if call["code"]:
            raise RuntimeError(f"{self.name}: {args[0]}: {call['errors']}")
        return call

    def print_statement(self, zone: str = "") -> None:
        period = ("--from", "2027-03-01", "--to", "2030-01-01", "--zone", zone or self.zone)
        clock = time.time() + self.calendar.shift_s
        command = ("wallet", "statement", *period, "--csv", "--wallet", self.file)
        sheet = self.rig.spawn(*command, env=self.env, stdout=subprocess.PIPE).communicate()[0]
        self.record["statements"].append(
            first(self.call("statement", *period, is_kept=False), "statement")
            | {
                "user": self.name,
                "clock": clock,
                "sheet": list(csv.reader(sheet.splitlines(keepends=True))),
                "balance": first(self.call("balance", is_kept=False), "balance"),
            }
        )

    def change_phone(self, how: str) -> None:
        """A phone that is lost has not always synced."""
        start, new = self.rig.now(), self.next_file()
        carried = self.rig.dir / (f"{new}.estate" if how == "handover" else f"{new}.history")
        self.print_statement()
        before = self.read("history")
        if how == "handover":
            code = first(self.must("heir", file=new, text=self.words), "heir")["code"]
            self.must("hand-over", code, carried)
            self.must("inherit", carried, file=new)
        elif how == "backup":
            self.must("backup", carried)
            self.must("restore", "--history", carried, file=new, text=self.words)
        else:
            self.must("restore", file=new, text=self.words)
        self.file = new
        move = {"user": self.name, "kind": how, "start": start, "end": self.rig.now()}
        self.record["moves"].append(move | {"before": before, "after": self.read("history")})

    def pass_the_night(self) -> None:
        self.print_statement()
        self.calendar.move(self.rng.randrange(3, 6) * 3600)
        self.must("sync")

    def is_settled(self) -> bool:
        """Only a sale in notes that neither phone submits stays open."""
        is_synced = not self.call("sync", "--wait", 15)["code"]
        left = (it for it in self.read("history") if it["status"] in OPEN and not it.get("part_of"))
        return is_synced and not any(left) and not self.call("accepted", is_kept=False)["lines"]


class Trader(Person):
    daemon: subprocess.Popen[str] | None = None

    def set_up(self) -> None:
        self.must("name", f"Stall {self.name}")
        self.must("till", "--cap", CAP)

    def serve(self, is_on: bool) -> None:
        if self.daemon:
            self.daemon.kill()
            self.daemon.wait()
        if is_on:
            command = (
                "wallet",
                "serve",
                "--wallet",
                self.file,
                "--listen",
                f"{own_subnet()}.9:7420",
            )
            with open(self.rig.dir / "daemon.log", "a") as log:
                self.daemon = self.rig.spawn(
                    *command, env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def scan(self, sale: Line, code: str) -> None:
        """The tills of a daemon do not take turns."""
        pasted = self.rng.choice(
            [code, code.upper(), f' "{code}"\r\n', f"{code[:60]}\n{code[60:]}"]
        )
        with contextlib.nullcontext() if self.daemon else self.in_hand:
            call = self.call("accept", "-", text=pasted, harm=self.harm(0.05), tag=sale["memo"])
            till = first(self.call("till", is_kept=False), "till")
        answer = said(call, "accepted", "funded", "error")
        show = {"to": self.name, "code": call["code"], "end": call["end"], "till": till}
        sale["shows"].append(show | {"answer": answer})

    def refund(self) -> None:
        """It returns to its first sales, so that their refunds span its restores."""
        sales = [
            it for it in self.read("history") if it["status"] == "received" and it.get("party")
        ]
        for sale in self.rng.choices(sales[:6], k=2) if sales else []:
            amount = self.rng.choice([[], *[[self.rng.randint(1, sale["amount"])]] * 3])
            haste = self.rng.choice([["--offline"], ["--wait", "10"]])
            self.insist("refund", sale["reference"], *amount, *haste, harm=self.harm())

    def work(self, over: threading.Event) -> None:
        while not over.wait(self.rng.uniform(1, 5)):
            draw = self.rng.random()
            with self.in_hand:
                if draw < 0.3:
                    self.refund()
                elif self.habit == "served":
                    self.serve(is_on=True)
                elif draw < 0.42 and self.habit == "closer":
                    start = self.rig.now()
                    self.close(10, self.harm(1))
                    self.must("sync")
                    move = {"user": self.name, "kind": "close", "start": start}
                    self.record["moves"].append(move | {"end": self.rig.now()})
                elif draw < 0.42 and self.habit == "roamer":
                    self.change_phone(("backup", "handover", "words")[len(self.files) % 3 - 1])
                    self.set_up()
                elif draw < 0.6:
                    self.pass_the_night()
                else:
                    self.call("sync", "--wait", 10, harm=self.harm(0.3))


class Buyer(Person):
    def fill_purses(self, regular: Trader) -> None:
        self.regular = regular
        for binding in ([], ["--for", regular.invoice]):
            self.insist("purse", "--keep", PURSE, "--step", 10, *binding, harm=self.harm(0.5))

    def buy(self, traders: list[Trader]) -> None:
        rng, number, way = self.rng, next(self.numbers), self.rng.choice(WAYS)
        trader = self.regular if way == "bound" else rng.choice(traders)
        sale: Line = {
            "memo": f"{rng.choice(MEMOS)} {self.name}/{number}",
            "buyer": self.name,
            "trader": trader.name,
            "amount": 10 * rng.randint(1, 70),
            "way": way,
            "order": None,
            "start": self.rig.now(),
            "shows": [],
        }
        request = self.ask_for_order(trader, sale) if rng.random() < 0.4 else trader.invoice
        options = {
            "open": ["--from-purse"],
            "bound": ["--from-purse"],
            "short": ["--expiry", str(MARGIN + 5000)],
            "stale": ["--offline", "--send-within", "2h"],
            "cancel": rng.choice([["--offline"], [], []]),
        }.get(way, [])
        pay = ("pay", request, sale["amount"], f"--memo={sale['memo']}", "--id", number, *options)
        self.record["sales"].append(sale)
        if way == "cancel":
            calls = [self.call(*pay, kill_at=("SYNC", rng.randint(1, 12)))]
            calls += [self.insist("cancel", number, "--wait", 10, harm=self.harm())]
        else:
            calls = [self.insist(*pay, harm=self.harm())]
        if way in ("ticket", "short"):
            calls += [self.insist("ticket", number, "--wait", 10, harm=self.harm())]
        own = [line for line in self.read("history") if line.get("memo") == sale["memo"]]
        sale["references"] = [line["reference"] for line in own]
        if way == "stale":
            self.pass_the_night()
        elif shown := said(calls[-1], "ticket", "notes"):
            if shown["kind"] == "notes":
                sale["way"] = "bound" if shown["bound"] else "open"
            self.show(sale, shown.get("ticket") or shown["code"], trader, rng.choice(traders))
            if rng.random() < 0.4:
                calls += [self.insist("cancel", number, "--wait", 10, harm=self.harm())]
        lines = (line for call in calls for line in call["lines"])
        sale["said"] = [line["kind"] for line in lines if line.get("id") == number]

    def ask_for_order(self, trader: Trader, sale: Line) -> str:
        """All who ask a trader within ten seconds get the same one."""
        number = int(self.rig.now() / 10)
        sale["order"], sale["amount"] = f"A{number}", 100 + 10 * number
        with trader.in_hand:
            call = trader.must("invoice", "--order", sale["order"], "--amount", sale["amount"])
        return str(first(call, "invoice")["uri"])

    def show(self, sale: Line, code: str, trader: Trader, other: Trader) -> None:
        stalls = [trader, *self.rng.choice([[], [trader], [other]])]
        for thread in [self.rig.thread(stall.scan, sale, code) for stall in stalls]:
            thread.join()
        self.repeatable.append({"sale": sale, "code": code, "trader": trader})

    def work(self, traders: list[Trader], over: threading.Event) -> None:
        while not over.wait(self.rng.uniform(0, 2)):
            draw = self.rng.random()
            if draw < 0.6:
                self.buy(traders)
            elif draw < 0.7 and self.repeatable:
                old = self.rng.choice(self.repeatable[-5:])
                old["trader"].scan(old["sale"], old["code"])
            elif draw < 0.75 and self.habit == "closer":
                self.close(10, self.harm(1))
            elif draw < 0.75 and self.habit == "roamer":
                self.change_phone(self.rng.choice(["backup", "handover", "words"]))
                self.fill_purses(self.regular)
            else:
                self.call("sync", "--wait", 10, harm=self.harm(0.3))


def play(rig: Rig, name: str) -> dict[str, Any]:
    cluster, over = Cluster(rig, relays=2, block_ms=300), threading.Event()
    calendar = Calendar(rig)
    for node in cluster.nodes.values():
        node.env = calendar.env
    cluster.adopt()
    record: dict[str, Any] = new_record() | {"sales": [], "statements": []}
    habits = ["steady", "roamer", "closer", "served"]
    traders = [Trader(cluster, record, habit, habit, calendar) for habit in habits]
    buyers = [Buyer(cluster, record, f"buyer{n}", habits[n % 3], calendar) for n in range(BUYERS)]
    people: list[Person] = [*traders, *buyers]
    with ThreadPoolExecutor(len(people)) as pool:
        list(pool.map(lambda n: people[n].open(n % 2, BALANCE), range(len(people))))
        list(pool.map(Trader.set_up, traders))
        list(pool.map(lambda n: buyers[n].fill_purses(traders[n // 2 % 4]), range(BUYERS)))
        threads = [rig.thread(trader.work, over) for trader in traders]
        threads += [rig.thread(buyer.work, traders, over) for buyer in buyers]
        threads += [
            rig.thread(cluster.sabotage, it, over) for it in ("relay-0", "relay-1", "tower")
        ]
        time.sleep(LENGTH_S)
        over.set()
        for thread in threads:
            thread.join()
        for trader in traders:
            trader.serve(is_on=False)
        deadline, calm = rig.now() + 120, 0
        while calm < 3 and rig.now() < deadline:
            calm = calm + 1 if all(list(pool.map(Person.is_settled, people))) else 0
        for zone in ZONES:
            list(pool.map(Person.print_statement, people, [zone] * len(people)))
    record["histories"] = {person.name: person.read("history") for person in people}
    record["books"] = {trader.name: trader.read("order") for trader in traders}
    return record | {"faults": cluster.faults}
