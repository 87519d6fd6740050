"""A server that opens its wallet and then forks, as a preloading web server or a daemon does."""

import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from conftest import KEY, MARKS, MARKS_FOLDER, PATIENCE_MS, PATIENCE_S
from tallyfern import Status, Wallet

Make = Callable[..., Wallet]


def run_server(make: Make, path: Path, body: str) -> list[str]:
    """Gives what it and its children have printed."""
    make(path.name, 50_000)
    start = f"""
import os, sys, tallyfern
marks = tallyfern.folder_keystore({MARKS_FOLDER.name!r})
shop = tallyfern.Wallet.open({str(path)!r}, {KEY!r}, marks)
def attempt(call):
    try:
        call()
        print("done", flush=True)
    except tallyfern.WalletError.Storage as error:
        print("refused" if "fork" in str(error) else error, flush=True)
def pay(id):
    shop.pay(id, {make("bob").request(40).uri!r})
    shop.sync({PATIENCE_MS})
"""
    command = [sys.executable, "-c", start + body]
    return subprocess.check_output(command, text=True, timeout=PATIENCE_S).splitlines()


def orders_after_a_restart(path: Path) -> list[int]:
    shop = Wallet.open(str(path), KEY, MARKS)
    assert shop.sync(PATIENCE_MS).is_finished()
    assert shop.balance().status == Status.OPEN
    return sorted(line.id for line in shop.history() if line.id)


def test_a_worker_that_is_behind_its_sibling_stores_and_sends_nothing(
    make: Make, tmp_path: Path
) -> None:
    body = f"""
for call in [lambda: (pay(1), pay(2)), lambda: pay(3), shop.close_channel,
             lambda: shop.sync({PATIENCE_MS}), lambda: shop.leave(shop.address())]:
    if not os.fork():
        attempt(call)
        sys.exit()
    os.wait()
"""
    assert run_server(make, tmp_path / "shop", body) == ["done"] + ["refused"] * 4
    assert orders_after_a_restart(tmp_path / "shop") == [1, 2]


def test_a_child_keeps_what_it_writes_after_its_parent_has_closed_the_wallet(
    make: Make, tmp_path: Path
) -> None:
    body = """
parent_is_done, tell = os.pipe()
if os.fork():
    del shop
    os.write(tell, b"!")
    os.wait()
else:
    os.read(parent_is_done, 1)
    attempt(lambda: (pay(1), pay(2)))
    os._exit(0)
"""
    assert run_server(make, tmp_path / "shop", body) == ["done"]
    assert orders_after_a_restart(tmp_path / "shop") == [1, 2]


def test_a_child_that_is_forked_in_mid_sync_is_refused(make: Make, tmp_path: Path) -> None:
    body = f"""
import signal, threading
shop.pay(1, {make("carol").request(40).uri!r})
stop = tallyfern.Cancellation()
online = threading.Thread(target=shop.sync, args=[{PATIENCE_MS}, stop, True])
online.start()
while shop.payment(1).status == tallyfern.PaymentStatus.QUEUED:
    online.join(0.02)
if not os.fork():
    signal.alarm({PATIENCE_S})
    attempt(lambda: pay(2))
    attempt(lambda: shop.sync(0))
    sys.exit()
os.wait()
stop.cancel()
online.join()
attempt(lambda: pay(3))
"""
    assert run_server(make, tmp_path / "shop", body) == ["refused", "refused", "done"]
    assert orders_after_a_restart(tmp_path / "shop") == [1, 3]


def with_a_keystore_that(path: Path, does: str) -> str:
    """Opens the shop anew. Its keystore runs `does` in the next read, and in no other."""
    return f"""
import signal, threading
signal.alarm({PATIENCE_S})
inside, released = threading.Event(), threading.Event()
class Hooked(tallyfern.Keystore):
    is_armed = False
    def read(self, name):
        if self.is_armed:
            self.is_armed = False
            {does}
        return marks.read(name)
    def write(self, name, mark):
        marks.write(name, mark)
    def lock_folder(self):
        return marks.lock_folder()
del shop
keystore = Hooked()
shop = tallyfern.Wallet.open({str(path)!r}, {KEY!r}, keystore)
keystore.is_armed = True
"""


def test_a_child_that_is_forked_in_mid_read_is_refused(make: Make, tmp_path: Path) -> None:
    body = f"""{with_a_keystore_that(tmp_path / "shop", "inside.set(), released.wait()")}
threading.Thread(target=attempt, args=[shop.balance]).start()
inside.wait()
if not os.fork():
    signal.alarm({PATIENCE_S})
    attempt(shop.balance)
    sys.exit()
os.wait()
released.set()
"""
    assert run_server(make, tmp_path / "shop", body) == ["refused", "done"]


def test_a_signal_handler_that_runs_within_the_keystore_is_refused(
    make: Make, tmp_path: Path
) -> None:
    body = f"""{with_a_keystore_that(tmp_path / "shop", "signal.raise_signal(signal.SIGUSR1)")}
def report(*_):
    for call in [shop.balance, shop.close_channel]:
        try:
            call()
        except tallyfern.WalletError.Busy:
            print("busy")
signal.signal(signal.SIGUSR1, report)
attempt(shop.balance)
"""
    assert run_server(make, tmp_path / "shop", body) == ["busy", "busy", "done"]
