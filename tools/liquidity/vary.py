#!/usr/bin/env python3
"""Adds notes, or a relay that is dead for an hour of blocks, to the script on standard input."""

import argparse
import json
import sys
from typing import Any

Line = dict[str, Any]

EXPIRY_KEYS = {"expiry", "expires_at"}
PURSE = 20_000
# A purse pays any four prices exactly.
LARGEST_SALE = PURSE // 4
# A phone has filled its purse this long after its first wake.
FILLED_MS = 2000
# These three are as in `outage-past-expiry`, whose cutoffs then still fall in the outage.
BLOCK_MS = 40
KILL_T = 20_000
END_T = 115_000
HOUR_BLOCKS = 1800
# From the cutoff to the expiry, with long margins less with short ones.
MARGINS_GAP = 1200 - 30


def with_notes(world: Line, events: list[Line]) -> list[Line]:
    """Every phone keeps a purse, and pays one small price from it for each wake."""
    purses = [
        {"t": 0, "op": "purse", "phone": it, "amount": PURSE} for it in range(world["phones"])
    ]
    filled_t: dict[int, int] = {}
    may_buy: set[int] = set()
    for event in events:
        if event["op"] == "wake":
            filled_t.setdefault(event["phone"], event["t"] + FILLED_MS)
            may_buy.add(event["phone"])
        elif (
            event["op"] == "pay"
            and event["from"] in may_buy
            and event["t"] >= filled_t[event["from"]]
            and event["amount"] <= LARGEST_SALE
            and not event.keys() & EXPIRY_KEYS
        ):
            may_buy.remove(event["from"])
            event["op"] = "sale"
    return purses + events


def with_dead_relay(world: Line, events: list[Line], relay: int) -> list[Line]:
    """This outage replaces any that the script has."""
    world["block_ms"] = BLOCK_MS
    node = f"relay-{relay}"
    return [it for it in events if it["op"] not in ("kill", "start", "end")] + [
        {"t": KILL_T, "op": "kill", "node": node},
        {"t": KILL_T + HOUR_BLOCKS * BLOCK_MS, "op": "start", "node": node},
        {"t": max(END_T, *(it["t"] for it in events)), "op": "end"},
    ]


def shorten_margins(world: Line, events: list[Line]) -> None:
    """Keeps every cutoff where it is, so that 0.6.2 can play the same script."""
    if world.pop("margins", "short") == "long":
        for event in events:
            for key in event.keys() & EXPIRY_KEYS:
                event[key] -= MARGINS_GAP


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--notes", action="store_true", help=f"every phone keeps a purse of {PURSE}"
    )
    parser.add_argument(
        "--dead", type=int, metavar="RELAY", help="the number of the relay that dies"
    )
    parser.add_argument("--short-margins", action="store_true", help="as 0.6.2 has them")
    options = parser.parse_args()
    try:
        first, *events = (json.loads(line) for line in sys.stdin if line.strip())
        world = first["world"]
        if options.notes:
            events = with_notes(world, events)
        if options.dead is not None:
            events = with_dead_relay(world, events, options.dead)
        if options.short_margins:
            shorten_margins(world, events)
        events.sort(key=lambda it: it["t"])
    except (ValueError, KeyError, TypeError) as error:
        parser.error(f"standard input is not a script: {error}")
    for line in (first, *events):
        print(json.dumps(line))


if __name__ == "__main__":
    main()
