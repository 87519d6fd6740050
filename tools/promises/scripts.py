"""Churn scripts for `tallyfern run` (docs/internals/scripts.md). The seed fixes every draw."""

import itertools
import random
from collections.abc import Callable
from typing import Any

Line = dict[str, Any]
MARGIN = 1200  # From a payment's cutoff to its expiry.
ONE_GROUP = [f"tower-{n}" for n in range(4)]
ODD_LINKS: list[Line] = [{}, {"udp": False}, {"mtu": 1280}, {"fade_ms": 200}]


class Script:
    def __init__(self, name: str, seed: int, **world: object) -> None:
        self.rng = random.Random(f"{name}/{seed}")
        self.world: Line = {
            "relays": 4,
            "towers": 8,
            "block_ms": 2000,
            "penalty_window": 60,
            "margins": "long",
            "seed": seed,
            "phone_balance": 1_000_000,
            "phone_inbound": 1_000_000,
            "rtt_ms": 300,
        } | world
        self.events: list[Line] = []
        self.ids = itertools.count(1)

    def at(self, s: float, op: str, **keys: object) -> None:
        self.events.append({"t": round(s * 1000), "op": op, **keys})

    def pay(self, s: float, payer: int, payee: int, amount: int, **keys: object) -> None:
        self.at(s, "pay", id=next(self.ids), to=payee, amount=amount, **{"from": payer}, **keys)

    def stay(
        self, s: float, length: float, phone: int, silent: bool = False, **link: object
    ) -> None:
        self.at(s, "wake", phone=phone, **link)
        self.at(s + length, "sleep", phone=phone, silent=silent)

    def down(self, s: float, length: float, node: str, disk: str = "kept") -> None:
        self.at(s, "kill", node=node)
        self.at(s + length, "start", node=node, disk=disk)

    def pause(self, s: float, length: float, node: str) -> None:
        self.at(s, "pause", node=node)
        self.at(s + length, "resume", node=node)

    def cut(self, s: float, length: float, *sides: list[str]) -> None:
        self.at(s, "partition", sides=list(sides))
        self.at(s + length, "heal")

    def phones_at(self, relay: int) -> list[int]:
        return list(range(relay, self.world["phones"], self.world["relays"]))

    def end(self, s: float) -> list[Line]:
        events = sorted((e for e in self.events if e["t"] < s * 1000), key=lambda e: e["t"])
        return [{"world": self.world}, *events, {"t": round(s * 1000), "op": "end"}]


def day(seed: int) -> list[Line]:
    """3,000 phones with uneven traffic on lossy links, a storm, and every kind of fault.

    No service is out for over 12 s at a time, so that it is always possible to pay within 30 s.
    """
    s, phones, merchants, length = (
        Script("day", seed, phones=3000, phone_inbound=300_000),
        3000,
        8,
        170,
    )
    rng, stays = s.rng, []
    for phone in range(phones):
        t = rng.uniform(0, 2 if phone < merchants else 140)
        while t < length - 2:
            stay = (
                rng.uniform(35, 70)
                if phone < merchants
                else rng.choice([0.6, 1.2, 3, 6, 10, 33, 36])
            )
            link: Line = {
                "rtt_ms": rng.choice([60, 150, 300, 300, 600]),
                "loss_percent": rng.choice([0, 0, 0, 3.5, 7]),
            }
            link |= rng.choices(ODD_LINKS, [85, 5, 5, 5])[0]
            if phone >= merchants and rng.random() < 0.06:
                link["cut_after"] = rng.randint(1, 12)
            s.stay(t, stay, phone, silent=rng.random() < 0.2, **link)
            stays.append((t, stay, phone))
            if rng.random() < 0.05:
                s.at(t + rng.uniform(0.5, stay + 3), "replay", phone=phone)
            if phone >= merchants and rng.random() < 0.02:
                s.at(t + rng.uniform(0.1, min(stay, 1.5)), "restart", phone=phone)
            in_storm = t + stay < 95 and rng.random() < 0.3
            t = (
                t + stay + rng.uniform(1, 4)
                if phone < merchants
                else rng.uniform(96, 104)
                if in_storm
                else t + stay + rng.uniform(60, 140)
            )
    weights = list(itertools.accumulate(1 / (rank + 3) for rank in range(phones)))

    def payee_of(payer: int) -> int:
        payee = (
            rng.choices(range(phones), cum_weights=weights)[0]
            if rng.random() < 0.6
            else rng.randrange(phones)
        )
        return payee if payee != payer else (payee + 1) % phones

    def amount() -> int:
        return (
            rng.randint(310_000, 400_000)
            if rng.random() < 0.003
            else min(int(rng.lognormvariate(6, 1.2)) + 1, 20_000)
        )

    for _ in range(2500):
        payer = rng.randrange(phones)
        near = (
            {"expires_at": MARGIN + rng.randint(45, 55)} if rng.random() < 0.25 else {}
        )  # Cutoffs in the storm.
        s.pay(-0.001, payer, payee_of(payer), amount(), **near)
    for t, stay, payer in stays:
        for _ in range(rng.choice([0, 1, 1, 2, 3, 8])):
            life = {"expiry": MARGIN + rng.randint(6, 40)} if rng.random() < 0.06 else {}
            s.pay(
                max(t + rng.uniform(-1, min(stay, 8)), 0), payer, payee_of(payer), amount(), **life
            )
    for t, stay, phone in rng.sample(
        [stay for stay in stays if stay[2] >= 600 and stay[0] < 130], 45
    ):
        op, keys = rng.choice(
            [
                ("restart", {"disk": "empty"}),
                ("restart", {"disk": "empty"}),
                ("close", {}),
                ("cheat", {}),
            ]
        )
        s.at(t + rng.uniform(0.2, stay), op, phone=phone, **keys)

    a, b, c, d = (f"relay-{relay}" for relay in rng.sample(range(4), 4))
    for node in (f"{a}.1", f"{b}.2", "tower-1"):
        s.at(3, "snapshot", node=node)
    s.down(8, 5, f"{a}.leader")
    s.pause(10, 6, f"{b}.leader")
    s.down(12, 8, "tower-4", "empty")
    s.cut(18, 7, [f"{c}.0"], [f"{c}.1", f"{c}.2", "chain"])
    s.down(24, 4, f"{a}.1", "old")
    s.down(27, 3, f"{d}.0", "empty")
    s.down(30, 5, "tower-1", "old")
    s.at(33, "reorg", depth=2)
    s.down(38, 12, b)
    s.pause(44, 8, "tower-2")
    s.down(58, 3, f"{b}.2", "old")
    s.down(60, 4, f"{c}.leader")
    s.pause(70, 8, "chain")
    s.down(99, 6, f"{d}.leader")
    s.at(108, "breach", relay=int(a[-1]), channels=60)
    for tower in range(8):
        s.down(118, 6, f"tower-{tower}")
    s.at(128, "reorg", depth=rng.choice([1, 3]))
    s.cut(132, 6, [c], [a, b, d])
    s.down(152, 4, "chain")
    return s.end(length)


def slow(seed: int) -> list[Line]:
    """Payees on slow, narrow and lossy links, with top-ups.

    Only relay 1 has a fault: its leader dies.
    """
    s = Script("slow", seed, phones=900, relays=3, towers=4, phone_inbound=50_000)
    rng, payers, calm, shaken = (
        s.rng,
        itertools.cycle(s.phones_at(0)),
        iter(s.phones_at(2)),
        iter(s.phones_at(1)),
    )

    def payee(phone: int, t: float, amounts: list[int], **link: object) -> None:
        for amount in amounts:
            s.pay(-0.001, next(payers), phone, amount)
        s.stay(t, 85, phone, False, **link)

    for rtt, loss in itertools.product((1000, 2000, 3000), (0, 3.5, 10)):
        for kbit, _ in itertools.product((8, 64), range(10)):
            amounts = [rng.randint(1, 3000) for _ in range(rng.randint(1, 5))]
            payee(
                next(calm), rng.uniform(0, 20), amounts, rtt_ms=rtt, loss_percent=loss, kbit_s=kbit
            )
        for _ in range(10):
            payee(
                next(calm),
                rng.uniform(0, 20),
                [rng.randint(120_000, 200_000)],
                rtt_ms=rtt,
                loss_percent=loss,
            )
    for rtt, kbit, backlog in (
        (100, 8, 60),
        (2000, 8, 30),
        (3000, 8, 30),
        (1000, 64, 500),
        (3000, 64, 150),
    ):
        payee(
            next(calm), rng.uniform(0, 20), [10] * backlog, rtt_ms=rtt, kbit_s=kbit
        )  # The table in docs/promises.md.
    for rtt, n in itertools.product((300, 1000, 2000, 3000), range(20)):
        payee(next(shaken), 5 + n * 1.2, [rng.randint(120_000, 200_000)], rtt_ms=rtt)
    s.down(30, 5, "relay-1.leader")
    return s.end(108)


def cutoff(seed: int) -> list[Line]:
    """Races at the cutoff, short wakes before it, closes in mid-update, and a stalled chain."""
    s = Script("cutoff", seed, phones=800, towers=4, links="frames")
    rng, pools = s.rng, [iter(s.phones_at(relay)) for relay in range(4)]
    payers = itertools.cycle(list(itertools.islice(pools[0], 40)))
    # Payees wake before the cutoff (block 8, at 16 s), for just long enough to send a hello, or a
    # release. They are back after it. Relay 1 is down in between, and relay 2 stays up. Half the
    # locks come over a slow trunk.
    far_payers = itertools.cycle(list(itertools.islice(pools[3], 10)))
    for relay, (wake, stay), n in itertools.product((1, 2), ((7, 0.7), (5.7, 1.7)), range(30)):
        phone = next(pools[relay])
        s.pay(
            -0.001,
            next(far_payers if n % 2 else payers),
            phone,
            rng.randint(1, 5000),
            expires_at=MARGIN + 8,
        )
        s.stay(wake + n * 0.02, stay, phone, silent=n % 4 < 2, rtt_ms=1000)
        s.stay(rng.uniform(20, 25), 35, phone, rtt_ms=100)
    for relay, (since, ms) in itertools.product((1, 2), ((3, 100), (12, 0))):
        s.at(since, "delay", to=f"relay-{relay}", ms=ms, **{"from": "relay-3"})
    s.down(8.05, 11, "relay-1")
    # Payees wake all around the cutoff (block 18, at 36 s), while the payers' relay cannot read the
    # chain.
    for _ in range(150):
        phone = next(pools[3])
        s.pay(-0.001, next(payers), phone, rng.randint(1, 5000), expires_at=MARGIN + 18)
        t = rng.uniform(28, 46)
        s.stay(t, 33, phone, rtt_ms=rng.choice([50, 300]))
        s.at(t + rng.uniform(1, 12), "replay", phone=phone)
    s.cut(35, 8, ["relay-0"], ["chain"])
    # A payer is cut off at each frame of paying. It then closes or is restored, and stays awake
    # past the expiry.
    for frames, op in itertools.product(range(1, 11), ("close", "restart")):
        phone = next(pools[2])
        s.pay(1, phone, next(pools[3]), 40_000, expiry=MARGIN + 4)
        s.stay(2, 3, phone, cut_after=frames)
        s.at(6, op, phone=phone, **({"disk": "empty"} if op == "restart" else {}))
        s.stay(7, 143, phone)
    # The chain stands still for 30 s. Payers that are awake, or wake, pay during it and after it.
    s.pause(105, 30, "chain")
    for n in range(80):
        phone, t = next(pools[n % 2]), rng.uniform(106, 146)
        wake = 98 if n % 4 < 3 else t
        s.stay(wake, 149 - wake, phone)
        s.pay(t, phone, 799, 100, expiry=MARGIN + rng.choice([15, 30, 70, 270, 970]))
    return s.end(150)


def breach(seed: int) -> list[Line]:
    """Ten blocks' worth of breaches at once, on sleeping phones, while one tower of each group
    runs.
    """
    s = Script(
        "breach",
        seed,
        phones=800,
        relays=2,
        block_ms=1000,
        block_txs=40,
        penalty_window=30,
        links="frames",
    )
    rng = s.rng
    for victim, payer in zip(s.phones_at(0), s.phones_at(1), strict=True):
        t = rng.uniform(0, 14)
        s.stay(t, 7, victim)
        s.stay(t, 7, payer)
        s.pay(t + 0.5, payer, victim, rng.randint(1000, 90_000))
        s.pay(t + 3, payer, victim, rng.randint(1000, 90_000))
    survivors = (rng.randrange(4), 4 + rng.randrange(4))
    s.at(5, "snapshot", node=f"tower-{survivors[0]}")
    s.down(22, 1, f"tower-{survivors[0]}", "old")
    s.down(22, 1, f"tower-{survivors[1]}", "empty")
    for tower in set(range(8)) - set(survivors):
        s.down(35, 38, f"tower-{tower}")
    s.at(37, "breach", relay=0, channels=400)
    return s.end(75)


def reveals(seed: int) -> list[Line]:
    """Payees lose coverage just before or after they reveal, ahead of the cutoff (16 s).

    They are back after it. Relay 1 is down in between, and relay 2 stays up.
    """
    s = Script("reveals", seed, phones=270, relays=3, towers=4, links="frames")
    payers, pools = (
        itertools.cycle(s.phones_at(0)),
        {relay: iter(s.phones_at(relay)) for relay in (1, 2)},
    )
    for relay, stay, n in itertools.product(pools, (2.7, 3.3, 3.8), range(24)):
        phone = next(pools[relay])
        s.pay(-0.001, next(payers), phone, s.rng.randint(1, 5000), expires_at=MARGIN + 8)
        s.stay(7.4 - stay + n * 0.02, stay, phone, silent=n % 2 == 0, rtt_ms=1000)
        s.stay(s.rng.uniform(20, 25), 35, phone, rtt_ms=100)
    s.down(8.05, 11, "relay-1")
    return s.end(62)


def leader_loses(name: str, seed: int, others: list[str]) -> list[Line]:
    """Only relay 0's leader loses a link, for 50 s. Its followers keep theirs."""
    s = Script(name, seed, phones=60, relays=2, towers=4, block_ms=1000, links="frames")
    for phone in range(50):  # The last ten sleep, so that their payments are refunded in the cut.
        t = s.rng.uniform(0, 2)
        s.stay(t, 55 - t, phone)
        s.pay(t + 0.5, phone, s.rng.randrange(50, 60), s.rng.randint(1, 5000), expiry=MARGIN + 10)
        for expiry in (MARGIN + 70, 43_200):
            payee = (phone + s.rng.randrange(1, 50)) % 50
            s.pay(s.rng.uniform(6, 22), phone, payee, s.rng.randint(1, 5000), expiry=expiry)
    s.cut(5, 50, ["relay-0.leader"], others)
    return s.end(57)


def slow_leader(seed: int) -> list[Line]:
    """Relay 0's leader hears the chain 3 to 4 s late: too late to trust, and too soon to miss."""
    s = Script("slow-leader", seed, phones=40, relays=2, towers=4, links="frames")
    for phone in range(40):
        s.stay(0, 55, phone)
        payee = (phone + s.rng.randrange(1, 40)) % 40
        s.pay(s.rng.uniform(8, 22), phone, payee, s.rng.randint(1, 5000), expiry=MARGIN + 270)
    s.at(3, "delay", to="chain", ms=s.rng.randint(3000, 4000), **{"from": "relay-0.leader"})
    return s.end(56)


def speeds(seed: int) -> list[Line]:
    """Far payees wake to one payment each. Then near payers pay on, while their leaders fail."""
    s = Script("speeds", seed, phones=80, relays=2, towers=4)
    for phone in range(40):
        s.pay(-0.001, s.rng.randrange(40, 80), phone, s.rng.randint(1, 5000))
        s.stay(s.rng.uniform(2, 8), 11, phone, rtt_ms=s.rng.choice([300, 600, 1000]))
    payers, sleeper = s.phones_at(0)[20:], 79
    for payer in payers:
        s.stay(18, 60, payer, rtt_ms=10)
    for n, fail in enumerate([s.down, s.down, s.down, s.pause]):
        fail(t := 22 + 15 * n + s.rng.random(), 4, "relay-0.leader")
        for step in range(-20, 60):
            s.pay(t + (step + 0.5) / 20, payers[step % len(payers)], sleeper, 100)
    return s.end(80)


def slow_towers(seed: int) -> list[Line]:
    """Sleepers are breached, while every tower hears the chain over 3 s late."""
    s = Script(
        "slow-towers", seed, phones=20, relays=2, towers=4, penalty_window=30, links="frames"
    )
    for victim, payer in zip(s.phones_at(0), s.phones_at(1), strict=True):
        for phone in (victim, payer):
            s.stay(0, 7, phone)
        for t in (0.5, 3):
            s.pay(t, payer, victim, s.rng.randint(1000, 90_000))
    for tower in range(4):
        s.at(8, "delay", to="chain", ms=s.rng.randint(3100, 4000), **{"from": f"tower-{tower}"})
    s.at(14, "breach", relay=0, channels=10)
    return s.end(80)


def void_splice(seed: int) -> list[Line]:
    """A relay could fund phone 2's top-up with the change of phone 0's, which then never exists.

    A reorg undoes that, the chain forgets its mempool, and phone 0's commitment takes its place.
    """
    s = Script(
        "void-splice",
        seed,
        phones=6,
        relays=2,
        towers=4,
        penalty_window=30,
        phone_inbound=20_000,
        rtt_ms=50,
        links="frames",
    )
    for phone, wake in ((0, 4.3), (2, 6.3)):
        s.pay(-0.001, phone + 1, phone, 100_000, expiry=MARGIN + 120)
        s.stay(wake, 0.9, phone)
    s.at(7.4, "reorg", depth=1)
    s.down(7.6, 0.1, "chain")
    s.at(8.3, "close", phone=0)
    for wake in (20, 62):
        s.stay(wake, 40, 2)
    s.pay(63, 2, 5, 500, expiry=MARGIN + 270)
    return s.end(103)


def letters(seed: int) -> list[Line]:
    """Shops have letters from a relay that is dead or cut off, and among them sound ones.

    The cutoff comes within 30 s of the wake, so P3 excuses those that cannot be paid.
    """
    s = Script("letters", seed, phones=400, towers=4, links="frames")
    for shop, relay in ((1, 0), (5, 3)):
        for payer in s.phones_at(relay) + s.rng.sample(s.phones_at(2), 10):
            s.pay(-0.001, payer, shop, s.rng.randint(1, 3000), expires_at=MARGIN + 18)
        s.stay(10.5, 40, shop)
    s.down(2, 42, "relay-0")
    s.cut(2, 42, ["relay-3"], ["relay-1"])
    return s.end(52)


def thief(seed: int) -> list[Line]:
    """A relay's thief strikes in mid-traffic, through a flooded mempool. A reorg then undoes it."""
    s = Script("thief", seed, phones=300, relays=2, block_ms=1000, block_txs=60, links="frames")
    rng = s.rng
    for victim, other in zip(s.phones_at(0), s.phones_at(1), strict=True):
        t = rng.uniform(0, 10)
        s.stay(t, rng.choice([9, 20 - t + rng.uniform(0, 2)]), victim, silent=rng.random() < 0.5)
        s.stay(t, 25, other)
        s.pay(t + 0.5, victim, other, rng.randint(1000, 9000))
        for since in (t + 2, t + 5, rng.uniform(18.5, 20)):
            s.pay(since, other, victim, rng.randint(1000, 90_000))
    s.at(20, "breach", relay=0, channels=100, spread=True)
    s.at(23, "flood", txs=60, blocks=15, fee=3)
    s.at(45, "reorg", depth=rng.randint(10, 26))
    return s.end(75)


def stalls(seed: int) -> list[Line]:
    """Claims stop at every step and stand past their deadlines (about 38 s), in a flood.

    Relay 1 falls silent, and then forgets what it had not read, so towers must claim for sleepers.
    Relay 2 loses the payers' relay, and has no verdicts. Relay 3 loses its payees in mid-claim.
    """
    s = Script("stalls", seed, phones=2400, towers=4, block_ms=500, block_txs=60, links="frames")
    rng, payers = s.rng, itertools.cycle(s.phones_at(0)[:40])

    def payee(phone: int) -> int:
        for _ in range(rng.choice([1, 1, 3])):
            s.pay(-0.001, next(payers), phone, rng.randint(1000, 40_000), expires_at=MARGIN + 22)
        return phone

    for relay in (1, 2):
        for n, phone in enumerate(s.phones_at(relay)[:28]):
            wake, end = 9.3 - n * 0.06, (95, 13, 19)[(n + seed) % 3]
            s.stay(wake, end - wake, payee(phone), silent=True, rtt_ms=600)
    for n, phone in enumerate(s.phones_at(3)[:28]):
        s.stay(8, 0.9 + n * 0.06, payee(phone), silent=n % 2 == 0, rtt_ms=600)
        s.stay(rng.uniform(55, 60), 35, phone)
    s.at(10.1, "pause", node="relay-1")
    s.down(29, 1, "relay-1")
    s.cut(10.1, 22, ["relay-2"], ["relay-0"])
    s.at(26.5, "flood", txs=60, blocks=30, fee=rng.choice([3, 8, 20]))
    return s.end(97)


def busy(seed: int) -> list[Line]:
    """Phones on narrow links wake to a few payments, with many old outcomes or a long outbox."""
    s = Script("busy", seed, phones=80, relays=2, towers=4, links="packets")
    rng, phones, shops = s.rng, iter(s.phones_at(0)), s.phones_at(1)[:10]
    for shop in shops:
        s.stay(0, 95, shop)
    for (rtt, kbit), (outcomes, queued) in itertools.product(
        ((300, 8), (1000, 8), (2000, 64)), ((350, 0), (0, 60), (150, 30))
    ):
        phone, wake = next(phones), rng.uniform(12, 18)
        for t in [-0.001] * outcomes + [5] * queued:
            s.pay(t, phone, rng.choice(shops), rng.randint(100, 1000))
        for _ in range(3):
            s.pay(3, rng.choice(shops), phone, rng.randint(1, 3000))
        s.stay(wake, 78, phone, rtt_ms=rtt, kbit_s=kbit)
    return s.end(97)


def poor_relay(seed: int) -> list[Line]:
    """Payees leave a third of a relay's funds in top-ups, and sleep until the payments lapse.

    They have spent all that they had, or the relay would wait two hours. Others then need room
    there. The sleepers come back, and are paid.
    """
    s = Script(
        "poor-relay",
        seed,
        phones=121,
        relays=1,  # A trunk would have most of its funds.
        towers=4,
        block_ms=1000,
        penalty_window=30,
        phone_inbound=1000,
        relay_funds=100_000_000,
    )
    rng, phones, shop = s.rng, iter(range(1, 121)), 0
    whole = 999_000  # With its fee, all that a phone has.
    s.stay(0, 112, shop)
    for n in range(16):
        s.pay(-0.001, phone := next(phones), shop, whole)
        s.stay(0, 16, phone)
        for payer in itertools.islice(phones, 4):
            s.pay(17, payer, phone, whole, expires_at=MARGIN + 46)
            s.stay(17, 3, payer)
        # On a slow link the top-up goes before the payment that fits.
        s.stay(20 + n, rng.uniform(4, 4.5), phone, rtt_ms=800)
        s.stay(t := rng.uniform(72, 78), 35, phone)
        s.pay(t + 1, shop, phone, 5000)
    for payer in phones:
        s.stay(t := rng.uniform(40, 78), 35, payer)
        s.stay(t + 1, 35, phone := next(phones))
        s.pay(t + 0.5, payer, phone, rng.randint(200_000, 900_000))
    return s.end(115)


def paired_fleet(seed: int) -> list[Line]:
    """Each relay lacks one replica throughout. The others restart in turn, with each disk."""
    s = Script("paired-fleet", seed, phones=600, relays=2, towers=4, links="frames")
    rng = s.rng
    for phone in range(600):
        t = rng.uniform(0, 60)
        s.stay(t, 45, phone)
        for _ in range(4):
            payee = (phone + rng.randrange(1, 600)) % 600
            s.pay(t + rng.uniform(0, 20), phone, payee, rng.randint(1, 5000))
    for relay in range(2):
        third, *pair = (f"relay-{relay}.{n}" for n in rng.sample(range(3), 3))
        s.at(1, "snapshot", node=pair[0])
        s.down(3, 100, third)
        for t, (node, disk) in zip(
            (rng.uniform(18, 22), rng.uniform(36, 40), rng.uniform(54, 58)),
            rng.sample([(pair[0], "old"), (pair[1], "empty"), (rng.choice(pair), "kept")], 3),
            strict=True,
        ):
            s.down(t, 0.5, node, disk)
    return s.end(106)


def failovers(seed: int) -> list[Line]:
    """Payees wake around cutoffs at which the chain's leader fails, and sleepers are breached.

    Relays' leaders meanwhile get slow links, so they hand over or take detours.
    """
    s = Script("failovers", seed, phones=600, relays=2, towers=4, chain_replicas=3, links="frames")
    rng, payees = s.rng, iter(range(100, 580))
    for phone in range(100):
        s.stay(0, 150, phone)
        for _ in range(12):
            payee = (phone + rng.randrange(1, 100)) % 100
            s.pay(rng.uniform(1, 118), phone, payee, rng.randint(1, 5000))
    servers = ["relay-0", "relay-1", *ONE_GROUP]
    s.at(1, "snapshot", node="chain")
    for n, kind in enumerate(rng.sample(["pause", "pause", "cut", "kept", "old", "empty"], 6)):
        t = 2 * (cutoff := 10 * (n + 1))
        for phone in itertools.islice(payees, 80):
            s.pay(-0.001, phone % 100, phone, rng.randint(1, 5000), expires_at=MARGIN + cutoff)
            s.stay(t + rng.uniform(-6, 7), 20, phone, rtt_ms=rng.choice([50, 300]))
        start = t - rng.uniform(0, 4)
        if kind == "pause":
            s.at(start, "pause", node="chain.leader")
            s.at(start + 7, "resume", node="chain")
        elif kind == "cut":
            s.cut(start, 7, ["chain.leader"], servers)
        else:
            s.at(start, "kill", node="chain.leader")
            s.at(start + 7, "start", node="chain", disk=kind)
        relay, far = f"relay-{n % 2}", ["chain", f"relay-{1 - n % 2}", "tower-0"][n % 3]
        s.at(t - 10, "delay", to=far, ms=rng.choice([600, 3000]), **{"from": f"{relay}.leader"})
        s.at(t + 5, "delay", to=far, ms=0, **{"from": relay})
    for phone in range(580, 600):
        s.stay(0, 8, phone)
        for at in (0.5, 3):
            s.pay(at, phone % 100, phone, 50_000)
    s.at(59, "breach", relay=0, channels=10, spread=True)
    return s.end(152)


def deposed(seed: int) -> list[Line]:
    """Leaders talk on while their commits are held back, and then die with them or are deposed.

    Most wakes end in mid-claim or just after it, so a phone acts on what such a leader said last.
    """
    s, length = Script("deposed", seed, phones=1500, relays=3, links="frames"), 60
    rng = s.rng
    for phone in range(1500):
        t = rng.uniform(0, length - 8)
        s.stay(t, rng.choice([rng.uniform(0.3, 2), rng.uniform(1, 4), 33]), phone, silent=True)
        others = [it for it in rng.sample(range(1500), 16) if it != phone]
        for payer in others[: rng.choice([1, 1, 4])]:
            s.pay(-0.001, payer, phone, rng.randint(1, 5000))
        for payee in others[: rng.choice([0, 1, 2, 12])]:
            s.pay(max(t - 1, 0), phone, payee, rng.randint(1, 5000))
    for relay in (f"relay-{n}" for n in range(3)):
        mates = [f"{relay}.{n}" for n in range(3)]
        for mate in mates:
            s.at(1, "snapshot", node=mate)
        for start in range(3, length - 12, 12):
            t, dies = start + rng.uniform(0, 3), rng.random() < 0.6
            end, ms = t + rng.uniform(0.6, 1.5), rng.choice([100, 200, 350]) if dies else 3000
            if dies:
                s.down(end, 2, f"{relay}.leader", rng.choice(["kept", "old", "empty"]))
            for one, other in itertools.permutations(mates, 2):
                s.at(t, "delay", to=other, ms=ms, **{"from": one})
                s.at(end + 0.05, "delay", to=other, ms=0, **{"from": one})
    return s.end(length)


def outage(seed: int) -> list[Line]:
    """A whole relay is dead from mid-traffic until past the expiries.

    No design could keep P1 and P3 here.
    """
    s = Script("outage", seed, phones=600, relays=3, towers=4, block_ms=40, links="frames")
    for phone in range(600):
        t = s.rng.uniform(0, 14)
        s.stay(t, 110 - t, phone)
        s.pay(
            t + 0.5,
            phone,
            (phone + s.rng.randrange(1, 600)) % 600,
            s.rng.randint(1, 5000),
            expiry=s.rng.choice([MARGIN + 100, MARGIN + 300, 43_200]),
        )
    s.down(12, 65, "relay-1")
    return s.end(112)


SCRIPTS: dict[str, Callable[[int], list[Line]]] = {
    "day": day,
    "slow": slow,
    "cutoff": cutoff,
    "breach": breach,
    "outage": outage,
    "paired-fleet": paired_fleet,
    "failovers": failovers,
    "deposed": deposed,
    "reveals": reveals,
    "letters": letters,
    "thief": thief,
    "stalls": stalls,
    "busy": busy,
    "poor-relay": poor_relay,
    "slow-leader": slow_leader,
    "slow-towers": slow_towers,
    "speeds": speeds,
    "void-splice": void_splice,
    "leader-chain": lambda seed: leader_loses("leader-chain", seed, ["chain"]),
    "leader-peer": lambda seed: leader_loses("leader-peer", seed, ["relay-1.leader"]),
    "leader-towers": lambda seed: leader_loses("leader-towers", seed, ONE_GROUP),
}
