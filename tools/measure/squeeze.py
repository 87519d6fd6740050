#!/usr/bin/env python3
"""Plays a script whose world has `server_cores` with any release, also one that lacks that key.

The last line has both waits, the lag, the audit and the servers' CPU for a payment.
It exits with 1 if the phones were starved, or if a payment was worse than late.
"""

import argparse
import json
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from lab_run import FLEET, LabRun, confine, playing, summary

MAX_LAG_MS = 100
LATE = {"missed", "shortfall"}


def keep_apart(run: LabRun, server_cores: int) -> None:
    """Again and again until the drain, as a node that starts again has its parent's cores."""
    own = sorted(os.sched_getaffinity(0))
    servers, phones = set(own[:server_cores]), set(own[server_cores:])
    confine(os.getpid(), phones)
    confine(run.pid, phones)
    while run.is_playing():
        for pid, name in run.children().items():
            confine(pid, phones if name == FLEET else servers)
        time.sleep(0.25)
    for pid in (run.pid, *run.children()):
        confine(pid, servers | phones)


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("program", type=Path)
    cli.add_argument("--dir", type=Path, help="where the nodes keep their data")
    cli.add_argument("script", type=argparse.FileType(), help="or - for standard input")
    args = cli.parse_args()

    first = json.loads(args.script.readline() or "{}")
    server_cores = first.get("world", {}).pop("server_cores", None)
    if server_cores is None or server_cores >= len(os.sched_getaffinity(0)):
        sys.exit("the world needs `server_cores`, and this process more cores than that")
    with tempfile.NamedTemporaryFile("w") as script:
        print(json.dumps(first), file=script)
        shutil.copyfileobj(args.script, script)
        script.flush()
        with playing(args.program, Path(script.name), args.dir) as run:
            run.began()
            run.check_groups()
            keep_apart(run, server_cores)
            report = run.report()

    kinds = report["violations_by_kind"]
    print(f"set-up {report['set_up_s']} s; drain {report['drain_s']} s; violations: {list(kinds)}")
    cpu_ms = report.get("per_payment", {}).get("cpu_ms", 0)
    print(f"{summary(report)}; {report['delivered_per_s']:.0f} a second; CPU {cpu_ms:.2f} ms")
    sys.exit(report["script_lag_ms"]["p99"] > MAX_LAG_MS or not LATE.issuperset(kinds))


if __name__ == "__main__":
    main()
