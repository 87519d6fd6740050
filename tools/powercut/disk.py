"""A folder on which a test program's `power::worker` lives and dies over and over.

At each start the worker checks that it has all that it acknowledged.
"""

import collections
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cut import cut

# A worker exits with this when its store refuses a write.
REFUSED = 3
# Only ends a worker that would otherwise hang.
PATIENCE_S = 120


class WorkerFailedError(Exception):
    """It has lost something, cannot start, or hangs."""


@contextmanager
def workplace() -> Iterator[str]:
    """A folder with the shim in it."""
    with tempfile.TemporaryDirectory() as work:
        shim = Path(__file__).with_name("shim.c")
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", f"{work}/shim.so", shim], check=True)
        yield work


class Disk:
    def __init__(
        self, work: str, program: str, archive: str | None = None, replicas: int = 3
    ) -> None:
        """It is empty, or has the folders of an older release from `archive`."""
        self._work, self._program, self._is_old = work, program, archive is not None
        self._root, self._acked = f"{work}/disk", "0 0"
        self._replicas = replicas
        self._story: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()
        for path in [self._root, f"{self._root}.power"]:
            shutil.rmtree(path, ignore_errors=True)
        if archive:
            os.mkdir(self._root)
            subprocess.run(["tar", "-xf", archive, "-C", self._root], check=True)
        cut(self._root)

    def cut(self, loses_all: bool = False, is_strict: bool = False) -> None:
        """Makes the last death a power cut."""
        self._story.append(cut(self._root, loses_all, is_strict))
        self.counts["power cuts"] += 1

    def live(
        self, words: str = "", at: int = -1, acks: int | None = None, error: str | None = None
    ) -> None:
        """Until the write or sync number `at` that has these words, or for so many `acks`.

        The `error` comes after some of them.
        """
        self.counts["lives"] += 1
        worker, said, acked = self._start(words, at), [], 0
        timer = threading.Timer(PATIENCE_S, worker.terminate)
        timer.start()
        for line in map(str.strip, worker.stdout or []):
            if line.startswith("ack "):
                self._acked, acked = line.removeprefix("ack "), acked + 1
                if acked == acks:
                    worker.kill()
                elif error and random.random() < 0.1:
                    self._plant(error)
                    error = None
            elif line == "recovered with one absent":
                self.counts["recoveries with one absent"] += 1
            elif line and not line.startswith(("running", "checked")):
                said.append(line)
        timer.cancel()
        self.counts["acknowledgements"] += acked
        Path(f"{self._root}.power/fault").unlink(missing_ok=True)
        self._story.append(f"ended at {self._acked}: {' | '.join(said)[:600]}")
        if worker.wait() not in (-signal.SIGKILL, REFUSED):
            raise WorkerFailedError("\n  ".join(self._story[-7:]))

    def _plant(self, error: str) -> None:
        draft = Path(self._work, "fault")
        draft.write_text(error)
        draft.rename(f"{self._root}.power/fault")
        self._story.append(error)
        self.counts["errors"] += 1

    def _start(self, words: str, at: int) -> subprocess.Popen[str]:
        settings = {
            "LD_PRELOAD": f"{self._work}/shim.so",
            "POWER_DIR": self._root,
            "POWER_CUT_AT": str(at),
            "POWER_CUT_MATCH": words,
            "LIFE": str(self.counts["lives"]),
            "ACKED": self._acked,
            "REPLICAS": str(self._replicas),
        } | ({"OLD": "1"} if self._is_old else {})
        return subprocess.Popen(
            [self._program, "--exact", "power::worker", "--ignored", "--nocapture"],
            env=os.environ | settings,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
