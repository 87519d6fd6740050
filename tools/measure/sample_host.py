#!/usr/bin/env python3
"""Prints what this machine and its nodes have done so far, as a line of JSON each two seconds.

Run it on each machine of a run, beside `remote host` or `remote fleet`, and give the files to
where_time_goes.py.
"""

import argparse
import json
import os
import re
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from lab_run import read

PAUSE_S = 2
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# A machine's proxy must not get the nodes' tokens.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def machine() -> dict[str, Any]:
    ticks = read(Path("/proc/stat")).split()[1:]
    sent = Path("/sys/class/net").glob("*/statistics/tx_packets")
    return {
        "cpu_s": {state: int(it) * TICK_S for state, it in zip(CPU_STATES, ticks, strict=False)},
        "packets": {path.parts[-3]: int(read(path)) for path in sent},
    }


def processes(folder: Path) -> dict[str, dict[str, Any]]:
    """The nodes that run from `folder`."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        node = re.search(rf"{re.escape(folder.name)}/config/(.*?)\.toml", read(process / "cmdline"))
        if node and (stat := read(process / "stat").rpartition(")")[2].split()):
            user_s, system_s = (int(it) * TICK_S for it in stat[11:13])
            found[node[1]] = {"pid": int(process.name), "user_s": user_s, "system_s": system_s}
    return found


def said(folder: Path, node: str) -> dict[str, Any]:
    """Nothing, if the node is too busy to answer."""
    admin = tomllib.loads((folder / "config" / f"{node}.toml").read_text())["admin"]
    headers = {"Authorization": f"Bearer {admin['token']}"}
    request = urllib.request.Request(f"http://{admin['listen']}/status", headers=headers)
    try:
        with OPENER.open(request, timeout=1) as answer:
            status = json.load(answer)
    except OSError:
        return {}
    told = {key: status.get(key) for key in ("fsyncs", "fsync_ms", "term")}
    if leader := status.get("leader"):
        told |= {key: leader.get(key) for key in ("traffic", "load", "phones_online")}
    return told


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("folder", type=Path, help="the one that `remote plan` wrote")
    folder = cli.parse_args().folder.resolve()
    with ThreadPoolExecutor() as pool:
        while True:
            time.sleep(PAUSE_S - time.time() % PAUSE_S)
            line = {"unix_ms": int(time.time() * 1000), **machine()}
            nodes = processes(folder)
            for node, told in zip(nodes, pool.map(lambda it: said(folder, it), nodes), strict=True):
                nodes[node] |= told
            print(json.dumps({**line, "nodes": nodes}), flush=True)


if __name__ == "__main__":
    main()
