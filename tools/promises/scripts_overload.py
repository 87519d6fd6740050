"""Churn scripts whose servers share one core, and are offered several times what that can serve."""

from collections.abc import Callable

from scripts import MARGIN, Line, Script
from scripts_stores import LOST

STORM_S = 8


def stampede(name: str, seed: int, **world: object) -> Script:
    """All phones wake within 12 s to letters, with outboxes. Some cutoffs fall into the backlog.

    A fifth lose coverage while they wait, and come back. Some close, cheat or are lost.
    """
    s = Script(name, seed, phones=6000, relays=2, towers=4, server_cores=1, **world)
    s.world |= {"sites": 3, "site_rtt_ms": 20, "links": "frames", "penalty_window": 40}
    rng, phones = s.rng, range(s.world["phones"])
    for phone in phones:
        t, others = (
            STORM_S + rng.uniform(0, 12),
            [it for it in rng.sample(phones, 6) if it != phone],
        )
        for payer in others[: rng.choice([1, 2, 4])]:
            near = {"expires_at": MARGIN + rng.randint(8, 24)} if rng.random() < 0.05 else {}
            s.pay(-0.001, payer, phone, rng.randint(1, 5000), **near)
        for payee in others[: rng.choice([0, 1, 1, 3])]:
            s.pay(
                t - 1, phone, payee if rng.random() < 0.8 else int(phone == 0), rng.randint(1, 200)
            )
        if rng.random() < 0.2:
            s.stay(t, length := rng.uniform(0.5, 12), phone, silent=rng.random() < 0.5)
            t += length + rng.uniform(1, 15)
        s.stay(t, 60, phone)
        if rng.random() < 0.03:
            s.at(t + rng.uniform(1, 30), "replay", phone=phone)
        if phone > 1 and rng.random() < 0.01:
            op, keys = rng.choice(
                [("close", {}), ("cheat", {}), ("restart", {}), ("restart", LOST)]
            )
            s.at(t + rng.uniform(0.3, 20), op, phone=phone, **keys)
    return s


def overload(seed: int) -> list[Line]:
    """In the backlog, leaders and towers die, hang and are cut off, and return with any disk."""
    s = stampede("overload", seed)
    rng, (one, other) = s.rng, s.rng.sample(["relay-0", "relay-1"], 2)
    towers = [f"tower-{n}" for n in rng.sample(range(4), 2)]
    for node in (one, other, towers[0]):
        s.at(1, "snapshot", node=node)
    s.down(rng.uniform(13, 18), 3, f"{one}.leader", "old")
    s.pause(rng.uniform(14, 20), 5, f"{other}.leader")
    s.down(rng.uniform(15, 22), 3, towers[0], "old")
    s.cut(rng.uniform(27, 31), 6, [f"{other}.0"], [f"{other}.1", f"{other}.2", "chain"])
    s.down(rng.uniform(30, 34), 4, "chain.leader")
    s.down(rng.uniform(42, 46), 2, f"{other}.leader", "empty")
    s.down(rng.uniform(50, 54), 2, towers[1], "empty")
    return s.end(110)


def overloaded_site(seed: int) -> list[Line]:
    """A site is lost as the backlog grows, and a relay is then breached. The site returns empty."""
    s = stampede("overloaded-site", seed)
    s.down(s.rng.uniform(14, 18), 45, f"site-{s.rng.randrange(1, 3)}", "empty")
    s.at(s.rng.uniform(30, 36), "breach", relay=0, channels=150, spread=True)
    return s.end(120)


SCRIPTS: dict[str, Callable[[int], list[Line]]] = {
    "overload": overload,
    "overloaded-site": overloaded_site,
}
