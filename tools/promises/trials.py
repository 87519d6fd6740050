"""Short stories, each of which once broke a promise.

A trial plays its story and returns facts. Its rules judge those, and each has a lie to find.
"""

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

from cluster import Cluster, Rig, send
from judge_market import HOLDINGS
from probes import BLOCK_MS, brief
from verdict import Verdict
from wallets import Line, User, first, new_record

Facts = dict[str, Any]
FUNDS = 1_000_000


class Actor(User):
    def must(self, *args: object, text: str = "") -> Line:
        if (call := self.call(*args, text=text))["code"]:
            raise RuntimeError(f"{self.file}: {brief(call)}")
        return call

    def lose_phone(self, *options: object) -> None:
        self.file = self.next_file()
        self.restore_in_place(*options)

    def restore_in_place(self, *options: object) -> None:
        self.must("restore", "--wait", 90, *options, text=self.words)

    def request(self, amount: int, *options: object) -> str:
        call = self.must("invoice", "--order", "A", "--amount", amount, *options)
        return str(first(call, "invoice")["uri"])

    def amounts(self, status: str) -> list[int]:
        return [line["amount"] for line in self.read("history") if line["status"] == status]

    def statuses(self, number: int) -> list[str]:
        return [line["status"] for line in self.read("history") if line.get("id") == number]

    def balance(self) -> Line:
        return first(self.call("balance", is_kept=False), "balance")

    def worth(self) -> int:
        balance = self.balance()
        return sum(balance.get(part, 0) for part in HOLDINGS)

    def takings(self, *payers: User) -> int:
        """All that it has received, once everybody has had time to sync."""
        for _ in range(3):
            for user in (*payers, self):
                user.call("sync", "--wait", 20)
            time.sleep(1)
        return sum(self.amounts("received"))


@dataclass(frozen=True)
class Stage:
    cluster: Cluster
    record: dict[str, Any]
    name: str

    def actor(self, role: str, relay: int = 0, balance: int = FUNDS) -> Actor:
        actor = Actor(self.cluster, self.record, f"{self.name}-{role}")
        actor.open(relay, balance)
        return actor

    def pair(self) -> tuple[Actor, Actor]:
        return self.actor("payer"), self.actor("payee", relay=1)

    def wait(self, blocks: int) -> None:
        height = self.cluster.height + blocks
        while self.cluster.height < height and not self.cluster.rig.is_closed:
            time.sleep(0.05)

    @contextmanager
    def without(self, service: str) -> Iterator[None]:
        """Its nodes hang, and then restart, so that they never read what was sent meanwhile."""
        send(nodes := self.cluster.service(service), signal.SIGSTOP)
        try:
            yield
        finally:
            send(nodes, signal.SIGKILL)
            for node in nodes:
                node.start()
        if trouble := self.cluster.heal(list(self.cluster.nodes.values())):
            raise RuntimeError(trouble)


@dataclass(frozen=True)
class Rule:
    promise: str
    kind: str
    holds: Callable[[Facts], object]
    lie: Facts


Story = Callable[[Stage], Facts]


def two_relays(rig: Rig) -> Cluster:
    cluster = Cluster(rig, relays=2, block_ms=BLOCK_MS)
    cluster.adopt()
    return cluster


@dataclass
class Trials:
    """One part, on one network."""

    at_once: int = 1
    network: Callable[[Rig], Cluster] = two_relays
    stories: dict[str, Story] = field(default_factory=dict)
    rules: dict[str, tuple[Rule, ...]] = field(default_factory=dict)

    def add(self, *rules: Rule) -> Callable[[Story], Story]:
        def register(story: Story) -> Story:
            self.stories[story.__name__], self.rules[story.__name__] = story, rules
            return story

        return register

    def play(self, rig: Rig, name: str) -> dict[str, Any]:
        cluster = self.network(rig)
        record, names, played = new_record(), iter(self.stories), []
        if self.at_once > 1:
            Stage(cluster, record, "first").actor("user")  # It makes the key file.

        def play_one(trial: str) -> None:
            played.append(self.stories[trial](Stage(cluster, record, trial)) | {"trial": trial})

        def work() -> None:
            for trial in names:
                rig.thread(play_one, trial).join()

        for thread in [rig.thread(work) for _ in range(self.at_once)]:
            thread.join()
        return {"trials": played, "commands": record["calls"]}

    def judge(self, record: dict[str, Any], verdict: Verdict) -> None:
        for facts in record["trials"]:
            for rule in self.rules[facts["trial"]]:
                verdict.check(rule.promise, rule.holds(facts), rule.kind, str(facts))

    def lies(self) -> Iterator[tuple[str, str, Callable[[dict[str, Any]], None]]]:
        """Each goes into a copy of its trial's facts, as the true ones may break the rule too."""
        for name, rules in self.rules.items():
            for rule in rules:

                def plant(record: dict[str, Any], name: str = name, lie: Facts = rule.lie) -> None:
                    facts = next(it for it in record["trials"] if it["trial"] == name)
                    record["trials"].append(facts | lie)

                yield rule.promise, rule.kind, plant
