#!/usr/bin/env python3
"""Writes a short script with the headline's traffic for each relay, for cpu_per_payment.py.

Phones that never wake are folded into a small pool, so that the set-up takes seconds.
"""

import argparse
import subprocess
from dataclasses import dataclass
from pathlib import Path

from fold import folded

SECONDS = 45


@dataclass(frozen=True)
class Shape:
    relays: int
    towers: int
    rate: int
    wakes_per_s: int
    awake: int
    more: str


SHAPES = {
    "steady": Shape(4, 8, 300, 56, 3320, "--merchants 1"),
    "storm": Shape(4, 8, 900, 388, 2400, "--merchants 1 --merchant-share 0.1"),
    # Each link to a tower has the full storm's traffic, so it has as few messages in a packet.
    "mesh": Shape(12, 16, 660, 285, 1760, "--replicas 1 --merchants 1 --merchant-share 0.1"),
    # The same for the steady load.
    "calm-mesh": Shape(12, 16, 240, 45, 1200, "--replicas 1 --merchants 1"),
    "hot600": Shape(1, 4, 600, 111, 1200, "--merchants 30"),
    "hot1500": Shape(1, 4, 1500, 278, 3000, "--merchants 30"),
    "hot2500": Shape(1, 4, 2500, 463, 5000, "--merchants 50"),
}


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("program", type=Path)
    cli.add_argument("shape", choices=SHAPES)
    cli.add_argument("--seed", type=int, default=0)
    args = cli.parse_args()

    shape = SHAPES[args.shape]
    # A phone is awake for a twentieth of its cycle.
    cycle_s = round(20 * shape.awake / shape.wakes_per_s)
    options = (
        f"--phones {shape.wakes_per_s * cycle_s} --cycle-s {cycle_s} --relays {shape.relays}"
        f" --towers {shape.towers} --rate {shape.rate} --seconds {SECONDS} --rtt-ms 300"
        f" --seed {args.seed} {shape.more}"
    )
    lines = subprocess.check_output([args.program.resolve(), "generate", *options.split()])
    for line in folded(lines.decode().splitlines):
        print(line)


if __name__ == "__main__":
    main()
