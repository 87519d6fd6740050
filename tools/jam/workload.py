"""The rig's load: a share of the headline's script, and the times of its faults."""

import argparse
import json
import random
import subprocess
from typing import Any

# The full size, and the times of the run that fell (journal 9661).
PHONES, RATE, MERCHANTS, TILLS = 2_000_000, 3000, 10, 5000
STORM_PHONES, STORM_NEAR_CUTOFF, STORM_S = 400_000, 50_000, 600
SITES, SITE_RTT_S, PHONE_RTT_MS = 3, 0.02, 300
STORM_AT_S, LOSS_AT_S, SLOW_AT_S, SLOW_S = 40, 71, 86, 12
# All 12 hosts together, in and out. Each way, a host began to drop at 45,000 a second, and passed
# 60,000 at most. The limit here is hard, so it lies between.
PACKETS = 12 * 2 * 50_000

HELD_FOR_EACH = 8

Json = dict[str, Any]


def generate(options: argparse.Namespace) -> list[Json]:
    """The headline's script, cut off. Phones that never wake are folded, as by `fold.py`."""
    scaled = {
        "phones": PHONES,
        "rate": RATE,
        "merchants": MERCHANTS,
        "tills": TILLS,
        "storm-phones": STORM_PHONES,
        "storm-near-cutoff": STORM_NEAR_CUTOFF,
    }
    given = {key: max(1, round(count * options.scale)) for key, count in scaled.items()} | {
        "seed": options.seed,
        "relays": options.relays,
        "towers": options.towers,
        "sites": SITES,
        "rtt-ms": PHONE_RTT_MS,
        "links": "real" if options.real_links else "frames",
        "storm-at-s": STORM_AT_S,
        "seconds": STORM_AT_S + STORM_S,
    }
    words = [f"--{key}={value}" for key, value in given.items()]
    text = subprocess.check_output([options.generator or options.program, "generate", *words])
    first, *events = map(json.loads, text.splitlines())
    events = [it for it in events if it["t"] < options.seconds * 1000]
    wakers = sorted({it["phone"] for it in events if it["op"] == "wake"})
    numbers = {phone: number for number, phone in enumerate(wakers)}
    events = [it for it in events if it["t"] >= 0 or it["to"] in numbers]
    pool = range(len(wakers), len(wakers) + sum(it["t"] < 0 for it in events) // HELD_FOR_EACH + 2)
    draw = random.Random(options.seed)
    for event in events:
        keys = [key for key in ("phone", "from", "to") if key in event]
        for key, spare in zip(keys, draw.sample(pool, len(keys)), strict=True):
            event[key] = numbers.get(event[key], spare)
    first["world"]["phones"] = pool.stop
    return [first, *events, {"t": options.seconds * 1000, "op": "end"}]
