#!/usr/bin/env python3
"""Cuts a worker's power at random writes and syncs. Exits with 1 if it fails a start."""

import argparse
import collections
import random
import sys

from disk import Disk, WorkerFailedError, workplace

# What to count, and up to how many of them pass before the cut.
PLACES = [
    ("", 30),
    ("", 1500),
    ("sync .wal", 3),
    ("sync .wal", 200),
    ("sync keyspaces", 12),
    ("sync keyspaces", 100),
    ("sync keyspaces /$", 25),
    ("write tables", 300),
    ("sync current", 6),
]
ERRORS = [
    "28 always write",
    "28 once write .wal",
    "28 once write tables",
    "28 once write /v",
    "5 once sync .wal",
    "5 once sync keyspaces",
    "5 once sync keyspaces /$",
    "5 once sync current",
]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kind", choices=["store", "relay"])
    add("program")
    add("--lives", type=int, default=200)
    add("--replicas", type=int, choices=[3, 4], default=3, help="of a relay")
    add("--seed", type=int, default=0)
    add("--kills", type=float, default=0, help="the share of deaths that are not power cuts")
    add("--errors", type=float, default=0, help="the share of lives that meet ENOSPC or EIO")
    add("--error", action="append", help="in place of the usual ones")
    add("--renew", type=int, default=40, help="lives of one folder")
    add("--old", help="start from this archive of an older release's folders")
    # Off, as the default loses less than POSIX allows. It finds a parent folder that was never
    # synced: use it after changing how folders are made, as CI does. The gain was not measured;
    # journal 506 has such a bug.
    add("--strict", action="store_true", help="lose all that POSIX allows")
    return parser.parse_args()


def live_and_die(disk: Disk, options: argparse.Namespace) -> None:
    if not disk.counts["lives"]:
        disk.live(at=random.randrange(400))
    elif random.random() < options.errors:
        disk.live(acks=500, error=random.choice(options.error or ERRORS))
    else:
        words, most = random.choice(PLACES)
        stores = options.replicas if options.kind == "relay" else 1
        disk.live(words, random.randrange(most * stores), acks=2000)
    if random.random() >= options.kills:
        disk.cut(is_strict=options.strict)


def main() -> int:
    options = parse_options()
    random.seed(options.seed)
    counts: collections.Counter[str] = collections.Counter()
    with workplace() as work:
        while (left := options.lives - counts["lives"]) > 0:
            disk = Disk(work, options.program, options.old, options.replicas)
            try:
                for _ in range(min(left, options.renew)):
                    live_and_die(disk, options)
            except WorkerFailedError as story:
                print("FAILED", story, flush=True)
                counts["failures"] += 1
            counts += disk.counts
    print(dict(counts))
    return int(counts["failures"] > 0)


if __name__ == "__main__":
    sys.exit(main())
