"""Plays a script with `tallyfern run`, and collects its record."""

import json
import signal
import time
from pathlib import Path
from typing import Any

import chain
import scripts
import scripts_overload
import scripts_stores
import scripts_takeovers
from cluster import Node, Rig, own_subnet, send

SCRIPTS = scripts.SCRIPTS | scripts_stores.SCRIPTS | scripts_overload.SCRIPTS
SCRIPTS |= scripts_takeovers.SCRIPTS
REPROS = {path.stem: path for path in sorted(Path(__file__).parent.glob("repro/*.jsonl"))}


def read_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def read_chain(rig: Rig, out: Path) -> list[dict[str, Any]]:
    configs = [it for it in sorted(out.glob("config/chain*.toml")) if "directory" not in it.name]
    nodes, host = [Node(rig, it) for it in configs], own_subnet()
    public, raft = (
        [f"{host}.{n + 1}:{port}" for n in range(len(nodes))] for port in (21000, 21001)
    )
    for node, address in zip(nodes, public, strict=True):
        text = f'listen = "{address}"\ndata_dir = "{node.data}"\nblock_ms = 600000\n'
        if place := node.settings.get("replicas"):
            text += f'[replicas]\nindex = {place["index"]}\nkey = "{place["key"]}"\n'
            text += f"addresses = {public}\nraft_addresses = {raft}\n"
        node.config = rig.dir / node.config.name
        node.config.write_text(text)
        node.start()
    try:
        for _ in range(300):
            try:
                return chain.transactions(public[0])
            except (ConnectionError, chain.NoAnswerError):
                time.sleep(0.1)
        raise RuntimeError("the run's chain does not start")
    finally:
        send(nodes, signal.SIGKILL)


def play(rig: Rig, name: str) -> dict[str, Any]:
    script, out = (
        SCRIPTS[name](rig.seed) if name in SCRIPTS else read_lines(REPROS[name]),
        rig.dir / "run",
    )
    (rig.dir / "script.jsonl").write_text("".join(json.dumps(line) + "\n" for line in script))
    with open(rig.dir / "run.log", "w") as log:
        code = rig.spawn(
            "run", rig.dir / "script.jsonl", "--out", out, stdout=log, stderr=log
        ).wait(1200)
    if code not in (0, 1):
        raise RuntimeError(
            f"`tallyfern run` gave no verdict: {(rig.dir / 'run.log').read_text()[-400:]}"
        )
    report = json.loads((out / "report.json").read_text())
    lags = [(report.get(key) or {}).get("p99") for key in ("script_lag_ms", "link_lag_ms")]
    audit = {kind: found["count"] for kind, found in report.get("violations_by_kind", {}).items()}
    notes = [
        f"p99 lag of the script {lags[0]} ms, of the links {lags[1]} ms; the audit says "
        f"{audit or 'clean'}"
    ]
    if waits := report.get("wake_to_paid_ms"):
        notes.append(f"wake to paid took {waits['p50']} ms at p50, and {waits['p99']} ms at p99")
    if report.get("drain_gave_up"):
        notes.append(f"the drain gave up: {report['drain_gave_up']}")
    return {
        "script": script,
        "history": read_lines(out / "history.jsonl"),
        "chain": read_chain(rig, out),
        "crashes": report.get("crashes") or 0,
        "notes": notes,
    }
