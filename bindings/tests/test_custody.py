"""An app's own keystore, copies of a wallet, and a move to a new phone."""

import gc
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import KEY, MARKS, PATIENCE_MS, kinds, sync_until
from tallyfern import Keystore, KeystoreError, Network, PaymentStatus, Status, Wallet, WalletError

Make = Callable[..., Wallet]


class AppKeystore(Keystore):
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.marks: dict[str, bytes] = {}
        self.is_locked = False

    def read(self, name: str) -> bytes | None:
        if self.is_locked:
            raise KeystoreError.Unavailable("the device is locked")
        return self.marks.get(name)

    def write(self, name: str, mark: bytes) -> None:
        self.read(name)
        self.marks[name] = mark

    def lock_folder(self) -> str:
        return str(self.folder)


def test_nothing_is_sent_until_the_apps_keystore_has_the_mark(
    make: Make, tmp_path: Path, network: Network
) -> None:
    path, keystore, bob = str(tmp_path / "w"), AppKeystore(tmp_path), make("bob")
    wallet = Wallet.create(path, KEY, keystore, network)
    wallet.find_deposits(PATIENCE_MS, 50_000)
    assert wallet.sync(PATIENCE_MS).is_finished()
    wallet.pay(1, bob.request(40).uri)

    keystore.is_locked = True
    with pytest.raises(WalletError.Keystore) as raised:
        wallet.sync(PATIENCE_MS)
    assert "the device is locked" in str(raised.value)
    del wallet, raised
    with pytest.raises(WalletError.Keystore):
        Wallet.open(path, KEY, keystore)
    assert bob.sync(PATIENCE_MS).is_finished()
    assert bob.history() == []

    keystore.is_locked = False
    assert Wallet.open(path, KEY, keystore).sync(PATIENCE_MS).is_finished()
    sync_until(bob, lambda: bob.balance().spendable == 40)


class InterruptedKeystore(AppKeystore):
    """Once it is armed, a write is lost, or meets Ctrl-C before it has reached the disk."""

    fault = ""

    def write(self, name: str, mark: bytes) -> None:
        if self.fault != "lost":
            super().write(name, mark)
        if self.fault == "Ctrl-C":
            raise KeyboardInterrupt


@pytest.mark.parametrize("fault", ["lost", "Ctrl-C"])
def test_a_write_that_did_not_finish_does_not_count(
    fault: str, tmp_path: Path, network: Network
) -> None:
    path, keystore = str(tmp_path / "w"), InterruptedKeystore(tmp_path)
    wallet = Wallet.create(path, KEY, keystore, network)
    keystore.fault = fault
    with pytest.raises(WalletError.Keystore) as raised:
        wallet.sync(PATIENCE_MS)
    del wallet, raised
    keystore.fault = ""
    wallet = Wallet.open(path, KEY, keystore)
    assert wallet.sync(PATIENCE_MS).is_finished()
    assert wallet.balance().status == Status.OPEN


class CollectingKeystore(AppKeystore):
    """Lets go of `garbage` in a write, as a collector may at any allocation."""

    garbage: Wallet | None = None

    def write(self, name: str, mark: bytes) -> None:
        super().write(name, mark)
        self.garbage = None
        gc.collect()


def test_a_wallet_can_be_freed_during_anothers_sync(tmp_path: Path, network: Network) -> None:
    keystore = CollectingKeystore(tmp_path)
    wallet = Wallet.create(str(tmp_path / "kept"), KEY, keystore, network)
    keystore.garbage = Wallet.create(str(tmp_path / "forgotten"), KEY, MARKS, network)
    assert wallet.sync(PATIENCE_MS).is_finished()
    assert keystore.garbage is None


def test_a_file_on_another_device_is_read_only_until_it_is_taken_over(
    make: Make, tmp_path: Path
) -> None:
    before, uri = make("alice", 50_000).balance(), make("bob").request(40).uri
    shutil.copy(tmp_path / "alice", tmp_path / "copy")
    copy = Wallet.open(str(tmp_path / "copy"), KEY, AppKeystore(tmp_path))
    assert copy.sync(PATIENCE_MS).is_finished()
    assert (copy.balance().status, copy.balance().spendable) == (Status.COPY, 0)
    for call in [lambda: copy.pay(1, uri), copy.close_channel, copy.open_channel]:
        with pytest.raises(WalletError.ReadOnly):
            call()

    copy.take_over()
    sync_until(copy, lambda: copy.balance() == before)
    copy.take_over()
    assert copy.balance() == before
    assert sum(line.change for line in copy.history()) == before.spendable


def test_a_wallet_moves_to_a_new_phone_with_its_history(
    make: Make, tmp_path: Path, network: Network
) -> None:
    old, bob = make("old", 50_000), make("bob")
    uri = bob.request(40).uri
    old.pay(1, uri)
    new = Wallet.await_handover(str(tmp_path / "new"), KEY, MARKS, network, old.words())
    (tmp_path / "qr.png").write_bytes(new.heir().png)
    scanned = subprocess.check_output(["zbarimg", "-q", "--raw", "--nodbus", tmp_path / "qr.png"])
    with pytest.raises(WalletError.BadInput):
        old.hand_over(new.heir().text[:-1])
    with pytest.raises(WalletError.ReadOnly):
        new.request()
    old.hand_over(scanned.decode())
    assert (old.balance().status, old.estate()) == (Status.HANDING_OVER, None)
    sync_until(old, lambda: "HANDED_OVER" in kinds(old))
    with pytest.raises(WalletError.ReadOnly):
        old.pay(2, uri)

    for _ in range(2):
        new.inherit(old.estate())
    assert kinds(new) == kinds(old)[:-1]
    assert new.pay(1, uri).created_ms == old.payment(1).created_ms
    new.pay(2, uri)
    sync_until(new, lambda: new.payment(2).status == PaymentStatus.SAVED)
    sync_until(bob, lambda: bob.balance().spendable == 80)
    assert "CLOSING" not in kinds(new)
