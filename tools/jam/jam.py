#!/usr/bin/env python3
"""Plays the full-size run's fall on one machine, with a limit on each host's packets and CPU.

A share of the headline's storm meets hosts in three sites. One site is lost at its peak, and a
little later one more host loses half its time for 12 s. The network must not stay down.

Each host is a network namespace with a core of its own. It takes four minutes on seven idle cores,
needs root, `ip` and `taskset`, and changes nothing outside its own namespaces. It exits with 1 if a
payee missed its 30 s, a channel closed or the audit failed, and with 2 if there is no verdict.

On a new machine, first run `--slow none`. It must pass, with the busiest host at about 70% of its
core from 80 to 100 s. On faster cores raise `--stolen`, and on slower ones `--host-cores`.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from aftermath import print_bystanders, print_recovery
from linux import Processes
from payees import PROMISE_MS, History
from stage import SAMPLE_S, NoVerdictError, Rig
from tables import ROW_S, Row, print_cores, print_hosts, print_kinds
from workload import PACKETS, SLOW_AT_S, SLOW_S

MAX_LAG_MS = 1500


def judge(rig: Rig) -> bool:
    """Tells whether the run has passed."""
    options, each = rig.options, ROW_S // SAMPLE_S
    end_ms, starts = options.seconds * 1000, range(0, len(rig.samples) - each, each)
    rows = [Row(it * SAMPLE_S, rig.samples[it : it + each + 1]) for it in starts]
    history, lag_ms = History(end_ms, rig.folder), rig.longest_lag_ms()
    waits = history.payees_waits()
    print_hosts(rows, waits, end_ms, options.host_cores)
    print_kinds(rows)
    print_cores(rows)
    if options.slow:
        spell_ms = range(SLOW_AT_S * 1000, (SLOW_AT_S + options.slow_s) * 1000)
        both = {"payees": waits, "payers": history.payers_waits()}
        print_bystanders(both, rig.slow_relays(), spell_ms, end_ms)
        print_recovery(waits + both["payers"], spell_ms.stop, end_ms)
    times = [it.s_by(end_ms) for it in waits]
    missed = sum(it * 1000 > PROMISE_MS for it in times)
    print(f"\n{missed} payments have waited over 30 s so far, and the longest {max(times):.1f} s")
    print(f"the phones were up to {lag_ms} ms late", flush=True)
    if lag_ms > MAX_LAG_MS:
        raise NoVerdictError("the fleet lagged, so the load was not the script's")
    if missed and options.quick:
        return False
    report = rig.drain()
    paid, kinds = report["wake_to_paid_ms"], report["violations_by_kind"]
    print(
        f"wake to paid: p50 {paid['p50']:.0f} ms, p99 {paid['p99']:.0f}; "
        f"{report['missed']} of {report['payments']} missed; {report['rejected']} rejected; "
        f"{report['force_closes']} channels closed; "
        f"violations: { {kind: it['count'] for kind, it in kinds.items()} }; "
        f"set-up {report['set_up_s']} s; drain {report['drain_s']} s"
    )
    return not (missed or report["missed"] or report["force_closes"] or report["violations"])


def numbers(text: str) -> list[int]:
    spans = ([*map(int, it.split("-"))] for it in text.split(",") if it not in ("", "none"))
    return [number for span in spans for number in range(span[0], span[-1] + 1)]


def parse_options() -> argparse.Namespace:
    cli = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = cli.add_argument
    add("program", type=Path, help="a release build of tallyfern")
    add("--generator", type=Path, help="a later release, to write an earlier one's script")
    add("--out", type=Path, help="a new folder that keeps the logs, the history and the samples")
    add("--cores", type=numbers, default=sorted(os.sched_getaffinity(0)), help="such as 0-13")
    add("--host-cores", type=int, default=1, help="the phones have the rest")
    add("--stolen", type=int, default=0, help="the percent of each host's time that others take")
    add("--seed", type=int, default=1)
    add("--scale", type=float, default=0.06, help="of the full size's load")
    add("--hosts", type=int, default=6)
    add("--relays", type=int, default=6)
    add("--towers", type=int, default=12)
    add("--fleets", type=int, default=4)
    add("--limit", type=int, help="a host's packets a second, if not the full size's, scaled")
    add("--seconds", type=int, default=160)
    add("--back-at", type=int, help="when the site returns, if not just before the end")
    add("--slow", type=numbers, default=[2], help="the hosts that slow down, from 1, or `none`")
    add("--slow-s", type=int, default=SLOW_S, help="for how many seconds")
    add("--slow-share", type=float, default=0.5, help="what they keep of their speed")
    add(
        "--quick", action="store_true", help="if a payee has missed its 30 s, do not drain or audit"
    )
    add("--no-loss", action="store_true", help="lose no site; the phones then need two more cores")
    add("--chain-apart", action="store_true", help="the chain's replicas have links of their own")
    add("--servers-first", action="store_true", help="a link drops phones' packets before servers'")
    add("--real-links", action="store_true", help="delay the phones' packets, and not their frames")
    options = cli.parse_args()
    options.program = options.program.resolve()
    options.limit = options.limit or round(PACKETS * options.scale / options.hosts)
    options.back_at = options.back_at or options.seconds - 1
    if len(options.cores) <= options.hosts * options.host_cores:
        cli.error("the hosts leave no core for the phones")
    return options


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.sched_setaffinity(0, options.cores)
    with ExitStack() as stack:
        out = options.out or Path(stack.enter_context(tempfile.TemporaryDirectory())) / "jam"
        out.mkdir(parents=True)
        for data in ("data", "chain"):
            stack.callback(shutil.rmtree, out / "run" / data, ignore_errors=True)
        try:
            rig = Rig(options, out.resolve(), stack.enter_context(Processes()))
            print(f"each host passes {options.limit} packets a second", flush=True)
            rig.set_up()
            rig.play()
            has_passed = judge(rig)
        except (NoVerdictError, OSError, subprocess.CalledProcessError) as trouble:
            print(f"no verdict: {trouble}")
            return 2
    print("passed" if has_passed else "FAILED")
    return int(not has_passed)


if __name__ == "__main__":
    sys.exit(main())
