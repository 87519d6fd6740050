"""Callers race for the keys of one `wallet serve`, which is killed, and whose machine is lost.

A key's number is in the memo of each payment that it makes, so the payees' histories show what it
has paid. An era lasts for as long as one machine does.
"""

import collections
import http.client
import http.server
import json
import subprocess
import threading
import time
from typing import Any

from cluster import Cluster, Rig, own_subnet
from verdict import Verdict
from wallets import BALANCE, Line, User, first, new_record

ERAS, KEYS_IN_AN_ERA, CALLERS, PAYEES, ROWS = 3, 60, 4, 4, 12
LIMIT = 20_000
PATIENCE_S = 240


class Hook(http.server.ThreadingHTTPServer):
    """A webhook that fails one post in five."""

    def __init__(self, rig: Rig) -> None:
        self.taken: list[Line] = []
        taken, rng = self.taken, rig.rng("hook")

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                is_taken = rng.random() > 0.2
                taken.extend(body["events"] * is_taken)
                self.send_response_only(204 if is_taken else 500)
                self.end_headers()

        super().__init__(("127.0.0.1", 0), Handler)
        rig.thread(self.serve_forever)

    def handle_error(self, *_: object) -> None:
        """A daemon that is killed leaves its post unfinished."""


class Machine:
    def __init__(self, owner: User) -> None:
        self.owner, self.rig, self.address = owner, owner.rig, f"{own_subnet()}.9:7420"
        self.hook, self.answers = Hook(self.rig), list[Line]()
        self.tokens = {
            is_limited: first(
                owner.call("token", "add", is_limited, "--may=read,spend", limit), "secret"
            )["secret"]
            for is_limited, limit in ((False, "--no-limit"), (True, f"--daily-limit={LIMIT}"))
        }
        self.start()
        self.get("info")
        owner.call("webhook", "add", "books", f"http://127.0.0.1:{self.hook.server_port}/")
        self.hooked_after = self.get("info")["last_event"]

    def start(self) -> None:
        command = ("wallet", "serve", "--wallet", self.owner.file, "--listen", self.address)
        with open(self.rig.dir / "daemon.log", "a") as log:
            self.daemon = self.rig.spawn(*command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self) -> None:
        if self.daemon.poll() is not None:
            raise RuntimeError(f"the daemon ended by itself, with {self.daemon.returncode}")
        self.daemon.kill()
        self.daemon.wait()

    def call(
        self, method: str, path: str, body: object = None, is_limited: bool = False
    ) -> tuple[int, Line]:
        """The code is 0 if no answer came."""
        connection = http.client.HTTPConnection(self.address, timeout=60)
        headers = {"Authorization": f"Bearer {self.tokens[is_limited]}"}
        try:
            connection.request(method, f"/v1/{path}", json.dumps(body) if body else None, headers)
            answer = connection.getresponse()
            return answer.status, json.load(answer)
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            connection.close()

    def get(self, path: str) -> Line:
        deadline = self.rig.now() + PATIENCE_S
        while (answer := self.call("GET", path))[0] != 200:
            if answer[0] or self.rig.now() > deadline:
                raise RuntimeError(f"{path}: {answer}")
            time.sleep(0.1)
        return answer[1]

    def put_all(self, orders: list[Line], over: threading.Event) -> None:
        """Repeats each call until it has an answer, as the manual says."""
        deadline = self.rig.now() + PATIENCE_S
        for order in orders:
            while not over.is_set():
                path = f"{order['path']}?wait={order['wait']}"
                code, answer = self.call("PUT", path, order["body"], order["is_limited"])
                if code not in (0, 503) and answer.get("code") != "not_ready":
                    self.answers.append(order | {"code": code, "answer": answer})
                    break
                if self.rig.now() > deadline:
                    raise RuntimeError(f"{path}: {code} {answer}")
                time.sleep(0.05)

    def events(self) -> list[Line]:
        events: list[Line] = []
        while page := self.get(f"events?after={events[-1]['number'] if events else 0}")["events"]:
            events += page
        return events

    def era(self) -> Line:
        return {"answers": self.answers, "posted": self.hook.taken}


def order(key: int, rival: int, wait: int, payees: list[User]) -> Line:
    """Each key has two rival bodies, which differ in their amounts."""
    is_batch = key % 10 == 9
    rows = [
        {
            "to": payees[(key + row) % PAYEES].invoice,
            "amount": str(1000 + 100 * row + rival),
            "memo": f"{key} {row}",
        }
        for row in range(ROWS if is_batch else 1)
    ]
    return {
        "key": key,
        "path": f"{'batches' if is_batch else 'payments'}/key-{key}",
        "wait": wait,
        "body": {"rows": rows} if is_batch else rows[0],
        "is_limited": key % 2 == 0,
        "pays": [[row["memo"], int(row["amount"]), row["to"]] for row in rows],
    }


def work(machine: Machine, era: int, payees: list[User]) -> None:
    """Puts the keys of this era and of all before it. All eras but the last end in mid-work."""
    rig, over, keys = machine.rig, threading.Event(), (era + 1) * KEYS_IN_AN_ERA
    rng = rig.rng(f"era {era}")
    plans = [
        [order(key, rng.random() < 0.3, rng.choice([0, 0, 1]), payees) for key in range(keys)]
        for _ in range(CALLERS)
    ]
    callers = [rig.thread(machine.put_all, plan, over) for plan in plans]
    last, next_kill = (keys - rng.randrange(5, 15)) * CALLERS, 0
    while any(caller.is_alive() for caller in callers):
        if era < ERAS - 1 and len(machine.answers) > last and not over.is_set():
            machine.kill()
            over.set()
        elif len(machine.answers) > next_kill and not over.is_set():
            time.sleep(rng.uniform(0, 0.03))
            machine.kill()
            machine.start()
            next_kill = len(machine.answers) + rng.randrange(5, 40)
        time.sleep(0.002)


def play(rig: Rig, name: str) -> dict[str, Any]:
    cluster, record, over = Cluster(rig, relays=2, block_ms=300), new_record(), threading.Event()
    owner = User(cluster, record, "owner").open(0, BALANCE)
    payees = [User(cluster, record, f"payee{n}").open(n % 2, 100_000) for n in range(PAYEES)]

    def stay_awake(payee: User) -> None:
        while not over.wait(0.2):
            payee.call("sync", is_kept=False)

    awake, eras = [rig.thread(stay_awake, payee) for payee in payees[1:]], []
    for era in range(ERAS):
        if era:
            owner.file = owner.next_file()
            owner.insist("restore", "--wait", 120, text=owner.words, tries=3)
        work(machine := Machine(owner), era, payees)
        eras.append(machine.era())
    over.set()
    for thread in awake:
        thread.join()
    deadline = rig.now() + PATIENCE_S
    while machine.get("balance")["sending"] != "0" and rig.now() < deadline:
        for payee in payees:
            payee.call("sync")
    events = machine.events()
    while machine.get("info")["webhooks"][0]["behind"] and rig.now() < deadline:
        time.sleep(0.2)
    received = [
        [line["memo"], line["amount"], payee.invoice]
        for payee in payees
        for line in payee.read("history")
        if line["status"] == "received"
    ]
    found = {"eras": eras, "received": received, "events": events}
    return found | {"hooked_after": machine.hooked_after, "commands": record["calls"]}


def judge(record: dict[str, Any], verdict: Verdict) -> None:
    paid = collections.defaultdict(list)
    for payment in sorted(record["received"]):
        paid[int(payment[0].split()[0])].append(payment)
    for key, payments in paid.items():
        memos = [payment[0] for payment in payments]
        verdict.check("P37", len(set(memos)) == len(memos), "a key was paid twice", f"key {key}")
    for era in record["eras"]:
        judge_answers(era["answers"], paid, era is record["eras"][-1], verdict)
    posts: dict[int, Line] = {}
    for event in (event for era in record["eras"] for event in era["posted"]):
        if event["number"] > max(posts, default=0):
            posts[event["number"]] = event
        is_had = posts.get(event["number"]) == event
        verdict.check("P38", is_had, "a receiver would pass over a new event", str(event))
    for event in (it for it in record["events"] if it["number"] > record["hooked_after"]):
        is_posted = posts.get(event["number"]) == event
        verdict.check("P38", is_posted, "an event was not posted", str(event))
    kinds = collections.Counter((event["kind"], event.get("memo")) for event in record["events"])
    for memo, *_ in (payment for payment in record["received"] if kinds["queued", payment[0]]):
        verdict.check("P38", kinds["delivered", memo] == 1, "not one event for a delivery", memo)


def judge_answers(
    calls: list[Line], paid: dict[int, list[Any]], is_last_era: bool, verdict: Verdict
) -> None:
    made = [call for call in calls if call["code"] == 201]
    for key, times in collections.Counter(call["key"] for call in made).items():
        verdict.check("P37", times == 1, "a key was new twice", f"key {key}")
    charged = (call["answer"] for call in made if call["is_limited"])
    spent = sum(int(answer["amount"]) + int(answer["fee"]) for answer in charged)
    verdict.check("P37", spent <= LIMIT, "a token spent over its limit", f"it spent {spent}")
    accepted: dict[int, Line] = {}
    for call in calls:
        key, code, answer = call["key"], call["code"], call["answer"]
        what = f"{call['path']} got {code}, and paid {[it[:2] for it in paid[key]]}: {answer}"
        if code in (200, 201):
            is_same = accepted.setdefault(key, call["body"]) == call["body"]
            verdict.check("P37", is_same, "a key took two bodies", what)
            statuses = [row["status"] for row in answer.get("rows", [answer])]
            rows = zip(call["pays"], statuses, strict=True)
            due = sorted(payment for payment, status in rows if status != "rejected")
            if is_last_era or "queued" not in statuses:
                verdict.check("P37", paid[key] == due, "a key was not paid", what)
        elif is_last_era:
            is_due = code == 409 or answer["code"] == "over_limit" and call["is_limited"]
            is_paid = any(payment in paid[key] for payment in call["pays"])
            verdict.check("P37", is_due and not is_paid, "a wrong refusal", what)
