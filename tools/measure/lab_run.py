"""A run of the lab by any release of the program, watched from outside."""

import contextlib
import json
import os
import re
import subprocess
import tempfile
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

FLEET = "fleet"
GROUP_TOWERS = 4


def cores(text: str) -> set[int]:
    """Reads a list such as 0-3,8."""
    spans = [[int(end) for end in span.split("-")] for span in text.split(",")]
    return {core for span in spans for core in range(span[0], span[-1] + 1)}


def read(path: Path) -> str:
    """A process or thread that has ended reads as nothing."""
    try:
        return path.read_text()
    except OSError:
        return ""


def threads(pid: int) -> list[Path]:
    try:
        return list(Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return []


def confine(pid: int, to: set[int]) -> None:
    for thread in threads(pid):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), to)


class LabRun:
    """The program plays both the servers and the phones, so releases need not share a wire."""

    def __init__(self, program: Path, script: Path, out: Path) -> None:
        self.program = program
        self._out = out
        self._log: list[str] = []
        self._began: float | None = None
        self._is_set_up = threading.Event()
        self._process = subprocess.Popen(
            [program, "run", script, "--out", out],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self._reader = threading.Thread(target=self._read_log)
        self._reader.start()

    def _read_log(self) -> None:
        for line in self._process.stdout or []:
            self._log.append(line)
            if line.startswith("playing"):
                self._began = time.monotonic()
                self._is_set_up.set()
        self._is_set_up.set()

    def _failure(self, cause: str) -> SystemExit:
        return SystemExit(f"{''.join(self._log[-10:])}{self.program}: {cause}")

    @property
    def pid(self) -> int:
        return self._process.pid

    def began(self) -> float:
        """Waits for the set-up, and gives the script's start on the monotonic clock."""
        self._is_set_up.wait()
        if self._began is None:
            raise self._failure("the set-up failed")
        return self._began

    def check_groups(self) -> None:
        """Releases group towers differently, and a fourth tower costs CPU."""
        directory = tomllib.loads((self._out / "directory.toml").read_text())["directory"]
        sizes = set(Counter(tower["group"] for tower in directory["towers"]).values())
        if sizes != {GROUP_TOWERS}:
            raise self._failure(f"its groups have {sizes} towers; give the world 4 or 8 towers")

    def children(self) -> dict[int, str]:
        """Each process with its node's name, or FLEET."""
        found = {}
        for thread in threads(self.pid):
            for pid in read(thread / "children").split():
                words = read(Path(f"/proc/{pid}/cmdline"))
                if node := re.search(r"config/([^/]*)\.toml", words):
                    found[int(pid)] = node[1]
                elif "remote\0fleet" in words:
                    found[int(pid)] = FLEET
        return found

    def is_playing(self) -> bool:
        return self._process.poll() is None and "draining\n" not in self._log

    def report(self) -> dict[str, Any]:
        """Waits for the audit."""
        self._reader.join()
        if self._process.wait() not in (0, 1):
            raise self._failure("the run has no verdict")
        return dict(json.loads((self._out / "report.json").read_text()))

    def received_between(self, start: float, end: float) -> int:
        """Of a run that has ended, by the monotonic clock."""
        start_ms, end_ms = ((moment - self.began()) * 1000 for moment in (start, end))
        with (self._out / "history.jsonl").open() as history:
            events = map(json.loads, history)
            return sum(it["ev"] == "received" and start_ms <= it["t"] < end_ms for it in events)

    def stop(self) -> None:
        self._process.kill()
        self._process.wait()
        self._reader.join()


@contextlib.contextmanager
def playing(program: Path, script: Path, folder: Path | None) -> Iterator[LabRun]:
    with tempfile.TemporaryDirectory(dir=folder, ignore_cleanup_errors=True) as scratch:
        run = LabRun(program.resolve(), script, Path(scratch, "run"))
        try:
            yield run
        finally:
            run.stop()


def summary(report: dict[str, Any]) -> str:
    def wait(key: str) -> str:
        return ", ".join(f"{rank} {report[key][rank]:.0f}" for rank in ("p50", "p99", "max"))

    audit = f"{report['violations']} violations" if report["violations"] else "clean"
    return (
        f"paid {wait('wake_to_paid_ms')} ms; saved {wait('pay_to_saved_ms')} ms; "
        f"{report['missed']} missed; {report['rejected']} rejected; "
        f"lag {report['script_lag_ms']['p99']:.0f} ms; audit {audit}"
    )
