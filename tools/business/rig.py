"""A throwaway cluster on loopback, with wallets and their daemons."""

import http.client
import json
import os
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any


class Daemon:
    """Any thread may call it, and keeps a connection of its own."""

    def __init__(self, process: subprocess.Popen[str], url: str, token: str) -> None:
        self.process, self.url, self.token = process, url, token
        self._local = threading.local()

    def call(self, method: str, path: str, body: object = None) -> dict[str, Any]:
        try:
            return self._call_once(method, path, body)
        except ConnectionError:
            # The daemon closes idle connections, and every call is safe to repeat.
            self._local.connection.close()
            return self._call_once(method, path, body)

    def _call_once(self, method: str, path: str, body: object) -> dict[str, Any]:
        if not hasattr(self._local, "connection"):
            self._local.connection = http.client.HTTPConnection(self.url.removeprefix("http://"))
        text = None if body is None else json.dumps(body).encode()
        self._local.connection.request(
            method, path, text, {"Authorization": f"Bearer {self.token}"}
        )
        answer = self._local.connection.getresponse()
        content: dict[str, Any] = json.load(answer)
        if answer.status >= 300:
            raise RuntimeError(f"{method} {path}: {answer.status} {content}")
        return content


class Network:
    def __init__(self, program: Path, folder: Path, cleanup: ExitStack) -> None:
        self.folder, self._program, self._cleanup = folder, program.resolve(), cleanup
        self._env = {name: it for name, it in os.environ.items() if "TALLYFERN" not in name}
        self._env |= {"XDG_CONFIG_HOME": f"{folder}/config", "XDG_STATE_HOME": f"{folder}/state"}

    def start(self, ready: str, *arguments: str) -> tuple[subprocess.Popen[str], str]:
        """Gives the process, and its first line that starts with `ready`."""
        process = subprocess.Popen(
            [self._program, *arguments],
            cwd=self.folder,
            env=self._env,
            stdout=subprocess.PIPE,
            text=True,
        )
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.terminate)
        for line in process.stdout or []:
            if line.startswith(ready):
                return process, line
        raise RuntimeError(f"{arguments} ended early")

    def wallet(self, name: str, *arguments: str) -> str:
        command = [str(self._program), "wallet", "--wallet", name, *arguments]
        return subprocess.check_output(command, cwd=self.folder, env=self._env, text=True).strip()

    def new_wallet(self, name: str, balance: int, relay: int) -> str:
        """Gives its invoice."""
        self.wallet(name, "new", f"--balance={balance}", f"--relay={relay}", "--wait=300")
        return self.wallet(name, "invoice")

    def serve(self, name: str) -> Daemon:
        token = self.wallet(name, "token", "add", "all", "--may=read,receive,spend", "--no-limit")
        process, line = self.start("Serving", "wallet", "serve", "-w", name, "--listen=127.0.0.1:0")
        return Daemon(process, line.split()[-1], token)


@contextmanager
def network(program: Path, *options: str) -> Iterator[Network]:
    with tempfile.TemporaryDirectory() as folder, ExitStack() as cleanup:
        made = Network(program, Path(folder), cleanup)
        made.start("Ready.", "up", "--currency=KES:2", *options)
        yield made
