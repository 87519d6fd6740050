#!/usr/bin/env python3
"""Shortens a generated script's set-up, and keeps every wake, tap and fault.

Phones that never wake are folded into a small pool, and what they hold for each other is left out.
So relays store fewer channels and payments than in the whole script, and the run is easier by that.
"""

import argparse
import json
import random
from collections.abc import Callable, Iterable, Iterator

PHONE_KEYS = ("phone", "from", "to")
# A payer with many more held payments would go behind the others.
HELD_FOR_EACH = 8
MIN_POOL = 100


def folded(read: Callable[[], Iterable[str]]) -> Iterator[str]:
    """Reads the script twice, as it may be too long to keep."""
    wakers: set[int] = set()
    payees = []
    for event in map(json.loads, read()):
        if event.get("op") == "wake":
            wakers.add(event["phone"])
        elif event.get("t", 0) < 0:
            payees.append(event["to"])
    numbers = {phone: number for number, phone in enumerate(sorted(wakers))}
    held = sum(payee in wakers for payee in payees)
    pool = range(len(wakers), len(wakers) + max(MIN_POOL, held // HELD_FOR_EACH))

    events = map(json.loads, read())
    first = next(events)
    first["world"]["phones"] = pool.stop
    draw = random.Random(first["world"].get("seed", 0))
    yield json.dumps(first)
    for event in events:
        phones = {key: event[key] for key in PHONE_KEYS if isinstance(event.get(key), int)}
        if event["t"] >= 0 or not wakers.isdisjoint(phones.values()):
            spares = zip(phones.items(), draw.sample(pool, len(phones)), strict=True)
            yield json.dumps(event | {key: numbers.get(it, spare) for (key, it), spare in spares})


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("script", type=argparse.FileType())
    script = cli.parse_args().script

    def read() -> Iterable[str]:
        script.seek(0)
        return iter(script.readline, "")

    for line in folded(read):
        print(line)


if __name__ == "__main__":
    main()
