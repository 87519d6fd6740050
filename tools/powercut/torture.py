#!/usr/bin/env python3
"""Runs a test program's `power::worker` over and over, and cuts its power at a random write.

At each start the worker checks that it has all that it acknowledged. This exits with 1 if it ever
has not, or cannot start.
"""

import argparse
import collections
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from cut import cut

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
# A worker exits with this when its store refuses a write.
REFUSED = 3
LONGEST_LIFE_S = 15


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kind", choices=["store", "relay"])
    add("program")
    add("--lives", type=int, default=200)
    add("--seed", type=int, default=0)
    add("--kills", type=float, default=0, help="the share of deaths that are not power cuts")
    add("--errors", type=float, default=0, help="the share of lives that meet ENOSPC or EIO")
    add("--error", action="append", help="in place of the usual ones")
    add("--renew", type=int, default=40, help="lives of one folder")
    add("--old", help="start from this archive of an older release's folders")
    add("--strict", action="store_true", help="lose all that POSIX allows")
    return parser.parse_args()


class Folder:
    """One disk, from its first life to its last."""

    def __init__(self, work: str, options: argparse.Namespace) -> None:
        self._work, self._options, self._disk = work, options, f"{work}/disk"
        self._acked, self._age = "0 0", 0
        self.story: list[str] = []
        for path in [self._disk, f"{self._disk}.power"]:
            shutil.rmtree(path, ignore_errors=True)
        if options.old:
            os.mkdir(self._disk)
            subprocess.run(["tar", "-xf", options.old, "-C", self._disk], check=True)
        cut(self._disk)

    def is_spent(self) -> bool:
        return bool(self._age >= self._options.renew)

    def live(self, life: int, counts: collections.Counter[str]) -> bool:
        """Tells whether the worker found what it should."""
        options = self._options
        has_error = self._age and random.random() < options.errors
        error = random.choice(options.error or ERRORS) if has_error else None
        code, said = self._run(life, error, counts)
        self._age += 1
        self.story.append(f"life {life}: {self._acked}: {' | '.join(said)[:600]}")
        if code not in (-signal.SIGKILL, REFUSED):
            return False
        if random.random() < options.kills:
            self.story.append("killed only")
            counts["kills"] += 1
        else:
            self.story.append(cut(self._disk, is_strict=options.strict))
            counts["power cuts"] += 1
            counts["cuts in a save or compaction"] += any("keyspaces" in it for it in said)
        return True

    def _place_of_cut(self, error: str | None) -> tuple[str, int]:
        if error:
            return "", 20000
        if not self._age:
            return "", random.randrange(400)
        match, most = random.choice(PLACES)
        return match, random.randrange(most * (3 if self._options.kind == "relay" else 1))

    def _run(
        self, life: int, error: str | None, counts: collections.Counter[str]
    ) -> tuple[int, list[str]]:
        match, at = self._place_of_cut(error)
        settings = {
            "LD_PRELOAD": f"{self._work}/shim.so",
            "POWER_DIR": self._disk,
            "POWER_CUT_AT": str(at),
            "POWER_CUT_MATCH": match,
            "LIFE": str(life),
            "ACKED": self._acked,
        } | ({"OLD": "1"} if self._options.old else {})
        worker = subprocess.Popen(
            [self._options.program, "--exact", "power::worker", "--ignored", "--nocapture"],
            env=os.environ | settings,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        timer, said = threading.Timer(LONGEST_LIFE_S, worker.kill), []
        fault = Path(f"{self._disk}.power/fault")
        timer.start()
        for line in map(str.strip, worker.stdout or []):
            if line.startswith("ack "):
                self._acked = line.removeprefix("ack ")
                counts["acknowledgements"] += 1
                if error and random.random() < 0.1:
                    draft = Path(self._work, "fault")
                    draft.write_text(error)
                    draft.rename(fault)
                    self.story.append(error)
                    counts["errors"], error = counts["errors"] + 1, None
            elif line.startswith("checked"):
                counts["checks"] += 1
            elif line and not line.startswith("running"):
                said.append(line)
        timer.cancel()
        fault.unlink(missing_ok=True)
        return worker.wait(), said


def main() -> int:
    options = parse_options()
    random.seed(options.seed)
    counts: collections.Counter[str] = collections.Counter()
    with tempfile.TemporaryDirectory() as work:
        shim = Path(__file__).with_name("shim.c")
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", f"{work}/shim.so", shim], check=True)
        folder = Folder(work, options)
        for life in range(1, options.lives + 1):
            is_sound = folder.live(life, counts)
            if not is_sound:
                print("FAILED", *folder.story[-7:], sep="\n  ", flush=True)
                counts["failures"] += 1
            if not is_sound or folder.is_spent():
                folder = Folder(work, options)
    print(dict(counts))
    # A worker that hangs at each start is only killed, and would pass.
    return int(counts["failures"] > 0 or counts["acknowledgements"] == 0)


if __name__ == "__main__":
    sys.exit(main())
