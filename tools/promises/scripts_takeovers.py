"""Churn scripts that aim at what phones hear, or do not hear, when a relay changes its leader."""

from collections.abc import Callable

from scripts import Line, Script
from scripts_stores import visit


def idle_crowd(seed: int) -> list[Line]:
    """Too many phones are idle for a new leader to call. Some are paid around its election."""
    s = Script("idle-crowd", seed, phones=1600, relays=2, towers=4, links="frames")
    rng, payers, idle = s.rng, s.phones_at(1)[:40], s.rng.sample(s.phones_at(0), 800)
    for phone in payers + idle:
        s.stay(rng.uniform(0, 6), 150, phone, rtt_ms=rng.choice([100, 300, 300, 1000]))
    for phone in idle[:300]:
        s.pay(-0.001, rng.choice(payers), phone, rng.randint(1, 5000))
    first, second = rng.sample(["kill", "pause"], 2)
    for t, op in ((rng.uniform(30, 34), first), (rng.uniform(82, 86), second)):
        if op == "kill":
            s.down(t, 20, "relay-0.leader")
        else:
            s.at(t, "pause", node="relay-0.leader")
            s.at(t + 20, "resume", node="relay-0")
        for phone in rng.sample(idle, 240):
            after = rng.choice([rng.uniform(-1.5, 0.5), rng.uniform(0, 15)])
            s.pay(t + after, rng.choice(payers), phone, rng.randint(1, 5000))
    return s.end(135)


def stale_leader(seed: int) -> list[Line]:
    """A leader waits for its partner, as the third is gone. Those two meanwhile elect another.

    The first replica leads at the start. Most wakes are short, so phones act on its last word.
    """
    s = Script("stale-leader", seed, phones=900, relays=3, towers=4, links="frames")
    rng, phones = s.rng, list(range(900))
    cuts = [14 + 22 * n + rng.random() for n in range(3)]
    for phone in phones:
        t, length = cuts[phone % 3] + rng.uniform(-4, 9), rng.choice([1, 2, 4, 33])
        visit(s, t, length + rng.random(), phone, phones)
        s.pay(t + rng.uniform(0, length), phone, (phone + 7) % 900, rng.randint(1, 5000))
    for n, t in enumerate(cuts):
        leader, partner, third = (f"relay-{n}.{it}" for it in (0, *rng.sample([1, 2], 2)))
        gone = rng.uniform(3, 7)
        s.pause(t - gone, gone + 0.1, third)
        s.cut(t, 14, [leader], [partner, third])
    return s.end(105)


SCRIPTS: dict[str, Callable[[int], list[Line]]] = {
    "idle-crowd": idle_crowd,
    "stale-leader": stale_leader,
}
