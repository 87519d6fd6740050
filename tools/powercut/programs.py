#!/usr/bin/env python3
"""Cuts the power of a registrar, of a wallet that is stored in pieces, and of a tower that has
taken a later directory from the chain. Exits with 1 if one loses what it has acknowledged.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import sqlite3
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cut import cut
from disk import PATIENCE_S, workplace

WAGES = 300
WAIT = ("--wait", 90)
Settings = dict[str, str]


class Network:
    """The folder of an `up`, and the commands that use it."""

    def __init__(self, work: str, program: str) -> None:
        self.work, self.data, self._program = Path(work), Path(work, "net"), program
        self._env = {"HOME": work, "TALLYFERN_DATA": str(self.data)}

    def new_disk(self, name: str) -> str:
        root = str(self.work / name)
        cut(root)
        return root

    def powered(self, disk: str, cut_at: int = -1) -> Settings:
        """The settings of a process whose writes to `disk` a cut can lose."""
        shim = str(self.work / "shim.so")
        return {"LD_PRELOAD": shim, "POWER_DIR": disk, "POWER_CUT_AT": str(cut_at)}

    def attempt(
        self, *words: object, env: Settings | None = None, text: str = ""
    ) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self._program, *map(str, words)],
            env=self._env | (env or {}),
            input=text,
            text=True,
            capture_output=True,
            timeout=PATIENCE_S,
        )

    def run(self, *words: object, env: Settings | None = None, text: str = "") -> str:
        done = self.attempt(*words, env=env, text=text)
        require(done.returncode == 0, f"{words[:3]} has failed: {done.stderr}")
        return done.stdout.strip()

    @contextlib.contextmanager
    def running(
        self, ready: str, *words: object, env: Settings | None = None, end: int = signal.SIGKILL
    ) -> Iterator[str]:
        """Gives its line that has `ready`, or an empty one if its power failed before that."""
        with subprocess.Popen(
            [self._program, *map(str, words)],
            env=self._env | (env or {}),
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        ) as process:
            try:
                signal.alarm(PATIENCE_S)
                said = [""]
                while (
                    ready not in said[-1] and process.stdout and (line := process.stdout.readline())
                ):
                    said.append(line)
                signal.alarm(0)
                is_ready = ready in said[-1]
                require(is_ready or process.wait() == -signal.SIGKILL, "".join(said[-5:]))
                yield said[-1] if is_ready else ""
            finally:
                process.send_signal(end)
                process.communicate()


def require(holds: bool, fault: str) -> None:
    if not holds:
        raise SystemExit(f"FAILED: {fault}")


def call(url: str, token: str, method: str, path: str, body: object = None) -> dict[str, Any]:
    with contextlib.closing(http.client.HTTPConnection(url, timeout=PATIENCE_S)) as link:
        link.request(method, f"/v1/{path}", json.dumps(body), {"Authorization": f"Bearer {token}"})
        answer = link.getresponse()
        fields: dict[str, Any] = json.loads(answer.read())
        require(answer.status < 300 or answer.status == 404, f"{method} {path}: {fields}")
        return fields


def registrar(net: Network, invoice: str, lives: int) -> None:
    """Each change gives 40 numbers its own name, and then a pass its own state."""
    disk = net.new_disk("registrar")
    folder = ["--folder", f"{disk}/new/folder"]
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    init = ["registrar", "init", "--country", "KE", "--address", address, *folder]
    code = net.run(*init, env=net.powered(disk))
    cut(disk, loses_all=True, is_strict=True)
    require(net.run("registrar", "code", *folder) == code, "the registrar has another key")
    token, tills = Path(folder[1], "token").read_text().strip(), range(500_000, 500_040)
    # What was acknowledged last, and what has been sent since.
    names: list[str | None] = [None]
    passes: list[tuple[str | None, bool | None]] = [(None, None)]
    changes = 0
    for life in range(lives + 1):
        env = net.powered(disk, random.randrange(600) if life < lives else -1)
        serve = ["registrar", "serve", "--http", "127.0.0.1:0", *folder]
        gone = contextlib.suppress(ConnectionError, http.client.HTTPException)
        with net.running("Serving", *serve, env=env) as line, gone:
            if line:
                url = line.split("http://")[1].strip()
                found = {call(url, token, "GET", f"numbers/{it}").get("name") for it in tills}
                require(len(found) == 1 and found <= set(names), f"{found} is not one of {names}")
                issued = call(url, token, "GET", f"passes/{invoice}")
                state = (issued.get("tier"), issued.get("is_suspended"))
                require(state in passes, f"the pass {state} is not one of {passes}")
            while line and life < lives:
                changes += 1
                names.append(f"Till {changes}")
                entries = {it: {"invoice": invoice, "name": names[-1]} for it in tills}
                call(url, token, "POST", "numbers", entries)
                del names[:-1]
                passes.append((["basic", "firm"][changes % 2], changes % 4 > 1))
                change = dict(zip(("tier", "is_suspended"), passes[-1], strict=True))
                call(url, token, "PUT", f"passes/{invoice}", change)
                del passes[:-1]
        cut(disk, is_strict=True)
    print(f"registrar: {lives} cuts in {changes} changes")


def wallet_in_pieces(net: Network, invoice: str, lives: int) -> None:
    """It pays on with hundreds of holds. Each id is then paid once, with no close."""
    disk = net.new_disk("phone")
    file, home = f"{disk}/firm.wallet", {"HOME": disk}
    firm, steady = ["wallet", "-w", file], net.powered(disk) | home
    net.run(*firm, "new", *WAIT, env=steady)
    rows = "".join(f"n{it},{invoice},100,wage {it}\n" for it in range(WAGES))
    sheet = f"name,invoice,amount (units),memo\n{rows}"
    net.run(*firm, "pay-batch", "-", "--batch", "wages", *WAIT, env=steady, text=sheet)
    shutil.copy(file, net.work / "copy")
    with contextlib.closing(sqlite3.connect(net.work / "copy")) as copy:
        pieces = copy.execute("SELECT count(*) FROM parts WHERE name LIKE 'account %'").fetchone()
    require(pieces[0] > 1, "the account is not in pieces")
    deaths = 0
    for life in range(lives):
        pay = [*firm, "pay", invoice, 1000 + life, "--id", life + 1, *WAIT]
        done = net.attempt(*pay, env=net.powered(disk, random.randrange(200)) | home)
        require(done.returncode in (0, -signal.SIGKILL), f"a payment has failed: {done.stderr}")
        deaths += done.returncode != 0
        cut(disk, is_strict=True)
        if done.returncode:
            net.run(*pay, env=steady)
    net.run("wallet", "-w", "payee", "sync", *WAIT)
    net.run(*firm, "sync", *WAIT, env=steady)
    for wallet, env, status in (
        (firm, steady, "delivered"),
        (["wallet", "-w", "payee"], {}, "received"),
    ):
        history = net.run(*wallet, "--json", "history", "--limit", 10_000, env=env).splitlines()
        lines = [json.loads(it) for it in history]
        amounts = sorted(it["amount"] for it in lines if it["status"] == status)
        require(amounts == [100] * WAGES + [*range(1000, 1000 + lives)], f"{status}: {amounts}")
        require(all(it["status"] != "closed" for it in lines), "a channel has closed")
    print(f"wallet: {lives} cuts, {deaths} of them in mid-payment, in {pieces[0]} pieces")


def kept_directory(net: Network, first: Path) -> None:
    """A tower whose host has missed a change takes it from the chain, and has it with no chain."""
    disk, configs = net.new_disk("tower"), net.data / "config"
    text = (configs / "tower-0.toml").read_text()
    settings = tomllib.loads(text)
    for key, value in (("data_dir", f"{disk}/data"), ("directory", str(first))):
        text = text.replace(f'{key} = "{settings[key]}"', f'{key} = "{value}"')
    config = configs / "late-tower.toml"
    config.write_text(text)
    tower, taken = ["tower", "--config", config], "taking a later directory"
    with net.running("the tower is up", *tower, env=net.powered(disk)):
        pass
    chain = net.running("the chain is up", "chain", "--config", configs / "chain.toml")
    with chain, net.running(taken, *tower, env=net.powered(disk)):
        pass
    cut(disk, loses_all=True, is_strict=True)
    with net.running(taken, *tower):
        print("tower: it has kept the later directory")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath, help="a build of tallyfern")
    parser.add_argument("--lives", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    random.seed(options.seed)
    signal.signal(signal.SIGALRM, lambda *_: require(False, "a process never became ready"))
    with workplace() as work:
        net = Network(work, options.program)
        shape = ["--relays", 1, "--replicas", 1, "--block-ms", 200]
        with net.running("Ready", "up", *shape, end=signal.SIGINT):
            first = Path(shutil.copy(net.data / "directory.toml", work))
            for tier in ("basic", "firm"):
                net.run("policy", "--tier", tier, "--payment", 1, "--day", 1, "--balance", 1)
            net.run("wallet", "-w", "payee", "new", *WAIT)
            invoice = net.run("wallet", "-w", "payee", "invoice")
            registrar(net, invoice, options.lives)
            wallet_in_pieces(net, invoice, options.lives)
        kept_directory(net, first)


if __name__ == "__main__":
    main()
