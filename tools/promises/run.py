#!/usr/bin/env python3
"""Checks a Tallyfern build against its promises, on real processes. See README.md.

Exit code: 0 if all held; 1 if a promise was broken, even where the docs excuse it;
2 if there is no verdict.
"""

import argparse
import gzip
import json
import os
import resource
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from typing import Any

import breaches
import business
import chain_replicas
import cut_short
import first_start
import fleet
import lost_phone
import market
import probes
import selftest
import sick_leaders
import wallets
from cluster import Rig
from judge_chain import ChainJudge
from judge_fleet import FleetJudge
from judge_market import MarketJudge
from judge_speeds import SpeedsJudge
from judge_wallets import WalletsJudge
from ordeals import ORDEALS
from selftest import TRIALS
from verdict import Verdict

CHAINS = ["chain-replicas", "old-chain"]
WAVES = [
    ["day", "cutoff", "probes", "leaving", "undone-leave", "lost-phone", *CHAINS, *TRIALS],
    ["wallets", "operator", "rotation", "business", "market", "slow", "breach", "deposed"],
    list(ORDEALS),
    ["blanks", "blank-thief", "payday", "many-holds", "four-sites", "empty-towers"],
    ["idle-crowd", "stale-leader"],
    ["overload"],
    ["overloaded-site"],
    ["leader-chain", "leader-peer", "leader-towers", "letters", "reveals", "thief", "requests"],
    ["stalls", "busy", "poor-relay", "old-channels", "tower-disks", "first-start", "void-splice"],
    [
        "slow-towers",
        "cut-short",
        "slow-leader",
        "leader-disk",
        "leader-log",
        "paired-fleet",
        "failovers",
        "speeds",
    ],
]
UPGRADES = ("upgrade", "upgrade-by-deploy", "upgrade-power-cuts")
NEED_OLD = (*UPGRADES, "old-channels", "old-chain", "conversion")
DEFAULT_PARTS = [part for wave in WAVES for part in wave]
EXTRA_PARTS = ["outage", "conversion", *fleet.REPROS]
PARTS = DEFAULT_PARTS + EXTRA_PARTS
PLAYERS = dict.fromkeys(["probes", "leaving", "requests", "undone-leave"], probes.play)
PLAYERS |= dict.fromkeys(["wallets", *wallets.OPERATIONS, *ORDEALS], wallets.play)
PLAYERS |= dict.fromkeys(CHAINS, chain_replicas.play)
PLAYERS |= dict.fromkeys(["old-channels", "tower-disks"], breaches.play)
PLAYERS |= dict.fromkeys(["leader-disk", "leader-log"], sick_leaders.play)
PLAYERS |= dict.fromkeys(["first-start", "conversion"], first_start.play)
PLAYERS |= {"cut-short": cut_short.play}
PLAYERS |= {part: trials.play for part, trials in TRIALS.items()}
PLAYERS |= {"business": business.play, "lost-phone": lost_phone.play}
PLAYERS |= {"market": market.play}


def judge(part: str, record: dict[str, Any]) -> Verdict:
    verdict = Verdict(part=part, notes=list(record.get("notes", [])))
    if "observations" in record:
        for observation in record["observations"]:
            verdict.check(*observation)
    elif part in TRIALS:
        TRIALS[part].judge(record, verdict)
    elif part == "business":
        business.judge(record, verdict)
    elif part == "market":
        MarketJudge(record, verdict).judge()
    elif part == "speeds":
        SpeedsJudge(record, verdict).judge()
    elif "tips" in record:
        ChainJudge(record, verdict).judge()
    else:
        (WalletsJudge if "calls" in record else FleetJudge)(record, verdict).judge()
    return verdict


def play(rig: Rig, part: str, out: Path, failures: list[str]) -> None:
    try:
        record = PLAYERS.get(part, fleet.play)(rig, part)
        record.setdefault("notes", []).append(
            f"took {rig.now():.0f} s; the machine's load was {os.getloadavg()[0]:.0f}"
        )
        with gzip.open(out / f"{part}.json.gz", "wt", compresslevel=1) as file:
            json.dump(record, file)
    except Exception:
        rig.errors.append(traceback.format_exc())
    finally:
        rig.close()
    failures += [f"{part}: {error}" for error in rig.errors[:5]]
    print(f"{part} has ended after {rig.now():.0f} s", file=sys.stderr, flush=True)


def play_all(args: argparse.Namespace, out: Path, failures: list[str]) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    for wave in WAVES + [EXTRA_PARTS]:
        rigs = {
            part: Rig(
                args.binary, args.seed, out / part, args.old_binary if part in NEED_OLD else None
            )
            for part in wave
            if part in args.parts
        }
        threads = [
            threading.Thread(target=play, args=(rig, part, out, failures), daemon=True)
            for part, rig in rigs.items()
        ]
        try:
            for thread in threads:
                thread.start()
                time.sleep(5)
            for thread in threads:
                thread.join()
        finally:
            for rig in rigs.values():
                rig.close()
                if not args.keep and not rig.errors:
                    shutil.rmtree(rig.dir, ignore_errors=True)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument(
        "--binary",
        type=lambda path: Path(path).resolve(strict=True),
        help="a release build of tallyfern",
    )
    source.add_argument(
        "--judge",
        type=Path,
        metavar="DIR",
        help="play nothing, and judge the records of an earlier run",
    )
    parser.add_argument(
        "--old-binary",
        type=lambda path: Path(path).resolve(strict=True),
        help=f"an earlier release, for the parts {', '.join(NEED_OLD)}",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--parts",
        nargs="+",
        choices=PARTS,
        default=DEFAULT_PARTS,
        help=f"default: {' '.join(DEFAULT_PARTS)}",
    )
    parser.add_argument(
        "--out", type=Path, help="a new folder for the records; default: a temporary one"
    )
    # Off, as they fill the disk. They show why a promise broke: use it when tracing a finding. The
    # gain was not measured; journal 550 covers the check.
    parser.add_argument("--keep", action="store_true", help="keep the nodes' logs and disks too")
    parser.add_argument(
        "--examples", type=int, default=2, help="of each finding; findings.json has all"
    )
    args = parser.parse_args()
    if args.binary and not args.old_binary and set(NEED_OLD) & set(args.parts):
        if args.parts is not DEFAULT_PARTS:
            parser.error(f"the parts {', '.join(NEED_OLD)} need --old-binary")
        args.parts = [part for part in args.parts if part not in NEED_OLD]
    out = (args.judge or args.out or Path(tempfile.mkdtemp(prefix="tallyfern-promises-"))).resolve()
    failures: list[str] = []
    if args.binary:
        if args.out and args.out.exists():
            parser.error(f"{args.out} exists")
        play_all(args, out, failures)
    total, planted, found = Verdict(), set(), set()
    paths = {part: out / f"{part}.json.gz" for part in (PARTS if args.judge else args.parts)}
    for part, path in ((part, path) for part, path in paths.items() if path.exists()):
        try:
            text = gzip.decompress(path.read_bytes())
            verdict = judge(part, json.loads(text))
            total.add(verdict)
            for lie, is_found in selftest.plant_all(part, text, verdict, judge):
                planted.add(lie)
                found |= {lie} if is_found else set()
                failures += [] if is_found else [f"self-test: a planted lie was missed: {lie}"]
        except Exception:
            failures.append(f"{part}: {traceback.format_exc()}")
    if not total.checks:
        failures.append("nothing was checked")
    findings = [
        dict(zip(("promise", "kind", "docs_excuse"), key, strict=True), examples=examples)
        for key, examples in sorted(total.findings.items())
    ]
    (out / "findings.json").write_text(
        json.dumps({"checks": total.checks, "findings": findings}, indent=1)
    )
    plain = sum(len(examples) for key, examples in total.findings.items() if not key[2])
    print(
        total.report(args.examples),
        "",
        *total.notes,
        *(f"NO VERDICT {failure}" for failure in failures),
        sep="\n",
    )
    print(f"self-test: {len(found)} of {len(planted)} planted lies found")
    print(
        f"{plain} cases with no excuse, {sum(map(len, total.findings.values())) - plain} that "
        f"only the docs excuse. Records: {args.judge or args.out or out}"
    )
    return 1 if total.findings else 2 if failures else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(2)
