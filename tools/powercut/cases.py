#!/usr/bin/env python3
"""Aims a worker's deaths at moments that random cuts seldom meet. Exits with 1 if it fails a start.

Each case is played for `--count` places in a row.
"""

import argparse
import random

from disk import Disk, workplace


def first_start(disk: Disk, place: int) -> None:
    """A kill, or a power cut, at each write and sync of the making of a store."""
    disk.live(at=place // 2)
    if place % 2:
        disk.cut(is_strict=True)


def new_folders(disk: Disk, _place: int) -> None:
    """What is acknowledged in a new folder is there after the worst cut that POSIX allows."""
    disk.live(acks=1)
    disk.cut(loses_all=True, is_strict=True)


def killed_save(disk: Disk, place: int) -> None:
    """The next start finds a list of tables in force whose name is not yet on the disk."""
    disk.live(acks=1)
    disk.live("sync keyspaces /$", place)
    disk.live("sync .wal", 0)
    disk.cut()


def failed_fsync(disk: Disk, _place: int) -> None:
    """The next start reads a record that Linux will never write, and adds to it."""
    disk.live(error="5 once sync .wal")
    disk.live("sync .wal", 4)
    disk.cut(loses_all=True)


CASES = {it.__name__: it for it in [first_start, new_folders, killed_save, failed_fsync]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("program")
    parser.add_argument("--count", type=int, default=10)
    parser.add_argument("--step", type=int, default=1, help="play only one place in so many")
    options = parser.parse_args()
    with workplace() as work:
        for place in range(0, options.count, options.step):
            random.seed(place)
            disk = Disk(work, options.program)
            CASES[options.case](disk, place)
            disk.live(acks=1)
    print(f"{options.case}: every start was sound")


if __name__ == "__main__":
    main()
