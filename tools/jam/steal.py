#!/usr/bin/env python3
"""Takes a share of each of this machine's cores for a while, as another tenant of its host would.

It stages the slow machines of a full-size run. It needs root, and prints when it began and ended.
"""

import argparse
import math
import os
import sys
import time
from collections.abc import Callable
from multiprocessing import Process

# The tenant takes its share of each such time in one piece.
TURN_S = 0.02


def steal(share: Callable[[], float], ends_at: float = math.inf) -> None:
    """Nothing else runs on this core meanwhile, as when a hypervisor gives it to another tenant."""
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while time.monotonic() < ends_at:
        busy_s = share() * TURN_S
        until = time.monotonic() + busy_s
        while time.monotonic() < until:
            pass
        time.sleep(TURN_S - busy_s)


def steal_core(core: int, share: float, ends_at: float) -> None:
    os.sched_setaffinity(0, {core})
    steal(lambda: share, ends_at)


def main() -> int:
    cli = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    cli.add_argument("--percent", type=int, default=50, help="of each core, up to 90")
    cli.add_argument("--seconds", type=float, default=12, help="for how long")
    cli.add_argument("--after", type=float, default=0, help="the seconds to wait first")
    options = cli.parse_args()
    if not 0 < options.percent <= 90:
        cli.error("--percent must be from 1 to 90")
    time.sleep(options.after)
    cores, ends_at = os.sched_getaffinity(0), time.monotonic() + options.seconds
    print(f"taking {options.percent}% of {len(cores)} cores at {time.time():.1f}", flush=True)
    share = options.percent / 100
    tenants = [Process(target=steal_core, args=(core, share, ends_at)) for core in cores]
    for tenant in tenants:
        tenant.start()
    for tenant in tenants:
        tenant.join()
    failed = sum(tenant.exitcode != 0 for tenant in tenants)
    print(f"ended at {time.time():.1f}, and failed on {failed} cores")
    return int(failed > 0)


if __name__ == "__main__":
    sys.exit(main())
