"""Whom a slow host delays, and for how long after it has recovered."""

from payees import PROMISE_MS, Wait
from tables import LATE_MS

# Waits are normal while this share of those under way is late at most.
LATE_SHARE = 0.01
# The phones have yet to write the history of the last seconds, whose waits then seem endless.
UNWRITTEN_MS = 10_000


def describe(waits: list[Wait], end_ms: int) -> str:
    times = sorted(it.s_by(end_ms) for it in waits) or [0]
    missed = sum(it * 1000 > PROMISE_MS for it in times)
    p99 = times[len(times) * 99 // 100]
    return f"{missed} of {len(waits)} over 30 s, p99 {p99:.1f} s, longest {times[-1]:.1f} s"


def print_bystanders(
    waits: dict[str, list[Wait]], slow_relays: set[int], spell_ms: range, end_ms: int
) -> None:
    """Nobody is left out for a slow tower, as the history does not name a phone's groups."""
    print(f"\nWaits that met the slow hosts, which have replicas of relays {sorted(slow_relays)}")
    for who, all_waits in waits.items():
        met = [it for it in all_waits if it.began_ms < spell_ms.stop]
        met = [it for it in met if it.ended_ms > spell_ms.start]
        for label, needs_slow in (("are elsewhere", False), ("are not", True)):
            some = [it for it in met if bool(it.relays & slow_relays) == needs_slow]
            print(f"{who} whose relays {label}: {describe(some, end_ms)}")


def is_normal_at(now_ms: int, waits: list[Wait]) -> bool:
    ages = [now_ms - it.began_ms for it in waits if it.began_ms <= now_ms < it.ended_ms]
    return sum(it > LATE_MS for it in ages) <= LATE_SHARE * len(ages)


def print_recovery(waits: list[Wait], recovered_ms: int, end_ms: int) -> None:
    later = [it for it in waits if it.ended_ms > recovered_ms]
    looks = range(recovered_ms, end_ms - UNWRITTEN_MS, 1000)
    last = max((it for it in looks if not is_normal_at(it, later)), default=recovered_ms - 1000)
    if not looks or last == looks[-1]:
        print("waits were not normal again by the end")
    else:
        print(f"waits were normal from {(last - recovered_ms) // 1000 + 1} s after the recovery")
