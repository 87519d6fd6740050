"""Loggers that call the wallet or block, and programs that have one as they fork or end."""

import re
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from queue import Queue

import pytest
from conftest import PATIENCE_MS, PATIENCE_S
from tallyfern import LogLevel, Wallet, WalletLogger, set_logger
from test_forks import run_server

Make = Callable[..., Wallet]
PRINT_THE_LOG = """
import signal, threading, time
class Printer(tallyfern.WalletLogger):
    def log(self, level, line):
        os.write(1, f"{line}\\n".encode())
tallyfern.set_logger(Printer(), tallyfern.LogLevel.INFO)
"""


class Calling(WalletLogger):
    def __init__(self, call: Callable[[str], object]) -> None:
        self.call = call

    def log(self, level: LogLevel, line: str) -> None:
        self.call(line)


@pytest.fixture(autouse=True)
def no_logger_afterwards() -> Iterator[None]:
    yield
    set_logger(None, LogLevel.WARNING)


def test_a_logger_may_call_the_wallet_and_remove_itself(make: Make) -> None:
    wallet, uri, answers = make("alice", 50_000), make("bob").request(100).uri, Queue()

    def ask(_: str) -> None:
        set_logger(None, LogLevel.WARNING)
        answers.put(wallet.channel_number())

    for call in [lambda: wallet.pay(1, uri), lambda: wallet.sync(PATIENCE_MS)]:
        set_logger(Calling(ask), LogLevel.DEBUG)
        call()
        assert answers.get(timeout=PATIENCE_S) == wallet.channel_number()


def test_a_logger_that_blocks_holds_up_no_sync_and_hears_of_its_gap(make: Make) -> None:
    wallet, released, lines = make("w"), threading.Event(), Queue()
    set_logger(Calling(lambda line: released.wait(PATIENCE_S) and lines.put(line)), LogLevel.INFO)
    assert wallet.sync(PATIENCE_MS).is_finished()
    for _ in range(600):
        wallet.sync(0)
    released.set()
    for _ in range(1000):
        assert lines.get(timeout=PATIENCE_S).startswith("a sync")
    wallet.sync(0)
    rest = lines.get(timeout=PATIENCE_S) + lines.get(timeout=PATIENCE_S)
    assert re.search("missed lines=20[12]", rest)


def test_a_logger_does_not_swallow_ctrl_c(make: Make, tmp_path: Path) -> None:
    body = """
signal.signal(signal.SIGINT, signal.default_int_handler)
def press():
    os.kill(os.getpid(), signal.SIGINT)
    pressed.cancel()
pressed = tallyfern.Cancellation()
try:
    threading.Timer(0.2, press).start()
    shop.sync(2**32 - 1, pressed, stay=True)
except KeyboardInterrupt:
    os.write(1, b"interrupted\\n")
"""
    assert "interrupted" in run_server(make, tmp_path / "shop", PRINT_THE_LOG + body)


def test_a_program_ends_well_while_a_thread_logs(make: Make, tmp_path: Path) -> None:
    body = """
def keep_syncing():
    while True:
        shop.sync(0)
shop.sync(0)
threading.Thread(target=keep_syncing, daemon=True).start()
time.sleep(0.2)
"""
    assert "a sync begins" in run_server(make, tmp_path / "shop", PRINT_THE_LOG + body)[0]


def test_a_forked_worker_logs_to_its_last_line(make: Make, tmp_path: Path) -> None:
    body = f"os.wait() if os.fork() else shop.sync({PATIENCE_MS})"
    printed = run_server(make, tmp_path / "shop", PRINT_THE_LOG + body)
    assert printed[-1] == "a sync has ended outcome=Finished"


@pytest.mark.parametrize("stay", ["over.wait()", "None"])
def test_children_that_are_forked_while_a_thread_logs_can_end(
    make: Make, tmp_path: Path, stay: str
) -> None:
    body = f"""
inside, over = threading.Event(), threading.Event()
class Waiting(tallyfern.WalletLogger):
    def log(self, level, line):
        inside.set(), {stay}
tallyfern.set_logger(Waiting(), tallyfern.LogLevel.TRACE)
def keep_syncing():
    while not over.is_set():
        shop.sync(0)
syncing = threading.Thread(target=keep_syncing, daemon=True)
syncing.start()
inside.wait()
for _ in range(200):
    if not os.fork():
        signal.alarm({PATIENCE_S // 2})
        tallyfern.set_logger(None, tallyfern.LogLevel.WARNING)
        os._exit(0)
    assert os.wait()[1] == 0
over.set()
syncing.join()
"""
    assert run_server(make, tmp_path / "shop", PRINT_THE_LOG + body) == []


def test_the_logger_runs_on_a_thread_of_pythons_own(make: Make) -> None:
    """A foreign thread takes a lock of Python's for each line, and a child can inherit it held."""
    wallet, threads = make("alice"), Queue()
    set_logger(Calling(lambda _: threads.put(threading.current_thread())), LogLevel.INFO)
    wallet.sync(PATIENCE_MS)
    assert not threads.get(timeout=PATIENCE_S).name.startswith("Dummy")
