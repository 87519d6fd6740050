"""Churn scripts that aim at blank drafts, channels in pieces, four replicas and empty towers."""

import itertools
from collections.abc import Callable

from scripts import MARGIN, ONE_GROUP, Line, Script

LOST: Line = {"disk": "empty"}


def visit(s: Script, t: float, length: float, phone: int, payers: list[int]) -> None:
    """A wake to some letters, with an outbox in most cases."""
    rng = s.rng
    others = [it for it in rng.sample(payers, 6) if it != phone]
    s.stay(t, length, phone, silent=rng.random() < 0.5, rtt_ms=rng.choice([100, 300, 600]))
    for payer in others[: rng.choice([1, 1, 2, 4])]:
        s.pay(-0.001, payer, phone, rng.randint(1, 5000))
    for payee in others[: rng.choice([0, 1, 1, 3])]:
        s.pay(max(t - 1, 0), phone, payee, rng.randint(1, 5000))


def blanks(seed: int) -> list[Line]:
    """Trunk locks come late or never, so drafts are signed blank. Leaders then fail.

    Phones close, cheat, restart or are lost in those claims, and so do their payers.
    """
    s = Script("blanks", seed, phones=900, relays=3, towers=4, penalty_window=20, links="frames")
    rng, payers, tills = s.rng, list(range(6, 300)), range(6)
    starts = [4, 16, 28, 40, 52]
    for till in tills:
        s.stay(0, 98, till)
    for payer in payers[:60]:
        s.stay(0, 98, payer)
        for _ in range(10):
            s.pay(rng.uniform(0, 60), payer, rng.choice(tills), rng.randint(1, 5000))
    for phone in range(300, 900):
        t, length = rng.choice(starts) + rng.uniform(-1.5, 4), rng.choice([0.5, 1, 2, 3, 5, 33])
        visit(s, t, length + rng.random(), phone, payers)
        if length < 33:
            s.stay(t + length + rng.uniform(2, 20), 32, phone)
        if rng.random() < 0.15:
            op, keys = rng.choice(
                [("close", {}), ("cheat", {}), ("restart", {}), ("restart", LOST)]
            )
            s.at(t + rng.uniform(0.3, 4), op, phone=phone, **keys)
    for payer in rng.sample(payers[60:], 12):
        s.at(rng.choice(starts) + rng.uniform(-2, 3), "close", phone=payer)
    for n in range(3):
        s.at(1, "snapshot", node=f"relay-{n}")
    for t in starts:
        near, far = (f"relay-{n}" for n in rng.sample(range(3), 2))
        for since, ms in ((t - 1, rng.choice([400, 1500, 3000])), (t + 4, 0)):
            s.at(since, "delay", to=near, ms=ms, **{"from": far})
        victim, strike = rng.choice([near, near, far]), t + rng.uniform(1, 3.5)
        if rng.random() < 0.3:
            s.at(strike, "pause", node=f"{victim}.leader")
            s.at(strike + 3, "resume", node=victim)
        else:
            s.down(strike, 2, f"{victim}.leader", rng.choice(["kept", "old", "empty"]))
    return s.end(100)


def blank_thief(seed: int) -> list[Line]:
    """Relay 0 is breached while its payees are at every step of a claim, some of them blank."""
    s = Script(
        "blank-thief", seed, phones=450, relays=3, towers=4, penalty_window=20, links="frames"
    )
    rng, payers = s.rng, s.phones_at(1) + s.phones_at(2)
    for phone in s.phones_at(0):
        visit(s, rng.uniform(0, 3), 5, phone, payers)
        t = rng.uniform(10, 18)
        s.stay(t, rng.choice([0.4, 0.8, 1.2, 3, 9]), phone, silent=True)
        for payer in rng.sample(payers[:20] + payers[-20:], rng.choice([1, 2])):
            s.pay(9, payer, phone, rng.randint(1000, 20_000))
        s.stay(rng.uniform(28, 34), 35, phone)
    for payer in payers[:20] + payers[-20:]:
        s.stay(7, 3, payer)
    for since, ms in ((10, 2500), (20, 0)):
        s.at(since, "delay", to="relay-0", ms=ms, **{"from": "relay-1"})
    s.at(rng.uniform(14, 17), "breach", relay=0, channels=150)
    return s.end(70)


def payday(seed: int) -> list[Line]:
    """Payees wake briefly to their wages, just as the payers' relay hangs for 25 s.

    The wages come to more than their own relay's budget for blank locks.
    """
    s = Script("payday", seed, phones=1200, relays=2, towers=4, links="frames")
    s.world |= {"phone_inbound": 400_000, "relay_funds": 1_000_000_000}
    for payee, payer in zip(s.phones_at(0), s.phones_at(1), strict=True):
        s.pay(-0.001, payer, payee, s.rng.randint(200_000, 380_000))
        s.stay(s.rng.uniform(4, 6), s.rng.uniform(1, 2), payee, silent=True)
        s.stay(s.rng.uniform(40, 50), 32, payee)
    s.pause(4, 25, "relay-1")
    return s.end(83)


def many_holds(seed: int) -> list[Line]:
    """Payers with hundreds of holds pay on, while these end in any order and all replicas die.

    At last one payer closes, one is lost, and one cheats.
    """
    s = Script("many-holds", seed, phones=300, relays=2, towers=4, penalty_window=20, rtt_ms=100)
    s.world["links"] = "frames"
    rng, payees = s.rng, range(8, 300)
    for payer, holds in enumerate([90, 130, 200, 200, 300, 300, 500, 900]):
        for _ in range(holds):
            near = {"expires_at": MARGIN + rng.randint(5, 35)} if rng.random() < 0.2 else {}
            s.pay(-0.001, payer, rng.choice(payees), rng.randint(1, 500), **near)
        for _ in range(120):
            s.pay(rng.uniform(0, 75), payer, rng.choice(payees), rng.randint(1, 500))
        t = 0.0
        while t < 80:
            s.stay(t, length := rng.uniform(2, 14), payer, silent=rng.random() < 0.3)
            if rng.random() < 0.5:
                s.at(t + rng.uniform(0.2, length), "restart", phone=payer)
            t += length + rng.uniform(0.5, 3)
        s.stay(t, 120 - t, payer)
    for payee in rng.sample(payees, 180):
        s.stay(rng.uniform(0, 80), rng.choice([1, 3, 33]), payee)
        s.pay(-0.001, payee, rng.randrange(8), rng.randint(1, 500))
    for relay in ("relay-0", "relay-1"):
        s.at(2, "snapshot", node=relay)
        for t, disk in zip((6, 36, 66), rng.sample(["kept", "old", "empty"], 3), strict=True):
            s.down(t + rng.uniform(0, 4), 2, f"{relay}.leader", disk)
        for t in (20, 50):
            s.down(t + rng.uniform(0, 4), 1, relay)
    endings = [("close", {}), ("restart", LOST), ("cheat", {})]
    for payer, (op, keys) in zip(rng.sample(range(2, 8), 3), endings, strict=True):
        s.at(rng.uniform(76, 80), op, phone=payer, **keys)
    return s.end(121)


def four_sites(seed: int) -> list[Line]:
    """Four replicas lose two disks at once, the leader's among them, and come back one short."""
    s = Script("four-sites", seed, phones=800, relays=2, towers=4, replicas=4, links="frames")
    s.world |= {"sites": 4, "site_rtt_ms": 20, "chain_replicas": 4}
    rng, phones = s.rng, list(range(800))
    for phone in phones:
        visit(s, t := rng.uniform(0, 105), rng.choice([1.5, 4, 33]), phone, phones)
        s.pay(t + rng.uniform(0.5, 1.5), phone, (phone + 7) % 800, rng.randint(1, 5000))
    s.at(1, "snapshot", node="relay-0")
    s.at(1, "snapshot", node="relay-1")
    for relay in ("relay-0", "relay-1"):
        mates = [f"{relay}.{n}" for n in range(4)]
        for n, t in enumerate((8 + rng.random(), 28 + rng.random())):
            *emptied, lagging = mates[:3] if n == 0 else rng.sample(mates, 3)
            s.pause(t - 2, 2.5, lagging)  # So only one disk that is left has the last commits.
            for mate in emptied:
                s.down(t, rng.choice([0.2, 2]), mate, "empty")
    dark, *others = (f"site-{n}" for n in rng.sample(range(4), 4))
    s.down(48, 42, dark)
    for site in others:
        s.down(48, rng.uniform(1, 3), site)
    s.down(66, 1, "relay-0.leader")
    s.down(66, 1, "relay-1.leader")
    s.down(102, 6, rng.choice(others), "empty")
    return s.end(140)


def empty_towers(seed: int) -> list[Line]:
    """Each tower in turn starts empty, and so skips the first blocks, which have closes.

    Relay 1 is breached while the last is down, and relay 0 while that one guards alone.
    """
    s = Script("empty-towers", seed, phones=300, relays=2, towers=4, penalty_window=480)
    s.world |= {"block_ms": 25, "links": "frames"}
    rng, phones, towers = s.rng, list(range(300)), s.rng.sample(ONE_GROUP, 4)
    for phone in phones:
        visit(s, rng.uniform(0, 8), 5, phone, phones)
        if phone % 4 > 1:
            visit(s, rng.uniform(70, 108), 5, phone, phones)
    for phone in rng.sample(phones, 20):
        s.at(rng.uniform(5, 14), rng.choice(["close", "cheat"]), phone=phone)
    for t, tower in zip(itertools.count(80, 9), towers, strict=False):
        s.down(t, 1, tower, "empty")
    s.at(107.5, "breach", relay=1, channels=40)
    for tower in towers[:3]:
        s.down(118, 18, tower)
    s.at(120, "breach", relay=0, channels=100)
    return s.end(140)


SCRIPTS: dict[str, Callable[[int], list[Line]]] = {
    "blanks": blanks,
    "blank-thief": blank_thief,
    "payday": payday,
    "many-holds": many_holds,
    "four-sites": four_sites,
    "empty-towers": empty_towers,
}
