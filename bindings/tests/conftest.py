"""A live cluster, and wallets on it. `.ci/bindings` builds what these tests need, and runs them."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from tallyfern import Network, Status, Wallet, folder_keystore

ROOT = Path(__file__).parents[2]
PROGRAM = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug/tallyfern"
BLOCK_MS = 200
KEY = bytes(range(32))
MARKS_FOLDER = tempfile.TemporaryDirectory()
MARKS = folder_keystore(MARKS_FOLDER.name)
# Only a test that has already failed waits this long.
PATIENCE_S = 90
PATIENCE_MS = 1000 * PATIENCE_S


@contextlib.contextmanager
def cluster(data: Path, *options: str) -> Iterator[Path]:
    """Gives its directory's file."""
    command = [
        PROGRAM,
        "up",
        "--data",
        data,
        "--replicas",
        "1",
        "--block-ms",
        str(BLOCK_MS),
        *options,
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert any("Ready." in line for line in up.stdout)
            yield data / "directory.toml"
        finally:
            up.send_signal(signal.SIGINT)
            up.communicate()


@pytest.fixture(scope="session")
def directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with cluster(tmp_path_factory.mktemp("cluster")) as directory:
        yield directory


@pytest.fixture(scope="session")
def network(directory: Path) -> Network:
    return network_of(directory)


def network_of(directory: Path) -> Network:
    text = directory.read_text()
    return Network(directory=text, authority=tomllib.loads(text)["directory"]["authority"])


@pytest.fixture
def make(tmp_path: Path, network: Network) -> Callable[..., Wallet]:
    def make(name: str, faucet: int | None = None) -> Wallet:
        wallet = Wallet.create(str(tmp_path / name), KEY, MARKS, network)
        wallet.find_deposits(PATIENCE_MS, faucet)
        assert wallet.sync(PATIENCE_MS).is_finished()
        assert wallet.balance().status == Status.OPEN
        return wallet

    return make


def sync_until(wallet: Wallet, is_done: Callable[[], bool]) -> None:
    """News takes a moment to cross from one relay to another, so one sync may be too early."""
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        assert time.monotonic() < deadline, wallet.balance()
        wallet.sync(PATIENCE_MS)
        time.sleep(0.05)


def kinds(wallet: Wallet) -> list[str]:
    """The names of the events that wait, but for warnings, which depend on timing."""
    names = [str(event.kind).removeprefix("EventKind.").split("(")[0] for event in wallet.events()]
    return [name for name in names if name != "WARNING"]
