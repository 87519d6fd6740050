#!/usr/bin/env python3
"""In a storm, other work takes most of the one core that a relay's leader may use.

It passes if nobody misses the 30 s, the p99 is under 5 s, and the lead moves once. It takes three
minutes, and needs eight idle cores. OUT is a new folder for the run.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TRAFFIC = (
    "--seed 5 --phones 30000 --relays 2 --towers 3 --rate 150 --seconds 110 --rtt-ms 300"
    " --offline-share 0.1 --merchant-share 0.1 --expiring-share 0 --held 30000"
    " --storm-phones 16000 --storm-at-s 10 --storm-s 200"
)
RIVALS = 4
BUSY_AT_S, BUSY_FOR_S = 15, 90
MAX_P99_MS = 5000


def leaders(out: Path) -> list[str]:
    """Relay 0's so far, in order."""
    began = [
        (line, log.stem)
        for log in out.glob("logs/relay-0.*.log")
        for line in log.read_text().splitlines()
        if "serving as the leader" in line
    ]
    return [name for _, name in sorted(began)]


def threads_of(config: Path) -> list[int]:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if bytes(config) in (process / "cmdline").read_bytes().split(b"\0"):
                return [int(task.name) for task in (process / "task").iterdir()]
        except OSError:
            continue
    raise SystemExit(f"no process runs {config}")


def crowd_out(threads: list[int], core: int) -> None:
    rivals = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(RIVALS)]
    try:
        for thread in threads + [rival.pid for rival in rivals]:
            os.sched_setaffinity(thread, {core})
        time.sleep(BUSY_FOR_S)
    finally:
        for rival in rivals:
            rival.kill()
            rival.wait()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of tallyfern")
    parser.add_argument("out", metavar="OUT", type=Path)
    arguments = parser.parse_args()
    program, out = arguments.program, arguments.out.resolve()
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    with tempfile.NamedTemporaryFile() as script:
        subprocess.run([program, "generate", *TRAFFIC.split()], stdout=script, check=True)
        command = [program, "run", script.name, "--out", str(out)]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as run:
            if not any(line.startswith("playing") for line in run.stderr or []):
                raise SystemExit(f"the run did not begin; see {out}")
            time.sleep(BUSY_AT_S)
            crowd_out(threads_of(out / "config" / f"{leaders(out)[-1]}.toml"), core)
            run.communicate()
    report = json.loads((out / "report.json").read_text())
    p99 = report["wake_to_paid_ms"]["p99"]
    print(f"missed {report['missed']}, p99 {p99} ms, leaders {leaders(out)}")
    is_sound = not report["violations"] and not report["missed"]
    return int(not (is_sound and p99 <= MAX_P99_MS and len(leaders(out)) == 2))


if __name__ == "__main__":
    sys.exit(main())
