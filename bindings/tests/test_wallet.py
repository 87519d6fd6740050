"""The exported wallet, used from Python against real servers."""

import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import KEY, MARKS, MARKS_FOLDER, PATIENCE_MS, PATIENCE_S, kinds, sync_until
from tallyfern import (
    Cancellation,
    Network,
    PaymentStatus,
    Status,
    TransferStatus,
    Wallet,
    WalletError,
    change_key,
    qr_png,
    quoted,
    read_request,
)

Make = Callable[..., Wallet]
FOR_EVER_MS = 2**32 - 1
DEPOSIT_FEE = 700


def test_an_order_is_paid_once_and_both_sides_hear_of_each_step(make: Make) -> None:
    alice, bob = make("alice", 50_000), make("bob")
    uri = bob.request(2500, "चाय").uri
    assert alice.pay(7, uri).status == alice.pay(7, uri).status == PaymentStatus.QUEUED
    sync_until(alice, lambda: alice.payment(7).status == PaymentStatus.SAVED)
    sync_until(bob, lambda: bob.balance().spendable == 2500)
    sync_until(alice, lambda: alice.balance().sending == 0)

    assert alice.pay(7, uri).status == PaymentStatus.DELIVERED
    with pytest.raises(WalletError.IdTaken):
        alice.pay(7, uri, memo="other")
    assert alice.balance().spendable == 50_000 - DEPOSIT_FEE - 2500 - alice.fee(2500)
    assert kinds(alice) == ["OPENED", "DEPOSITED", "QUEUED", "SAVED", "DELIVERED"]
    assert kinds(bob) == ["OPENED", "PENDING", "RECEIVED"]
    [sent, *_], [got] = alice.history(), bob.history()
    assert (got.hash, got.reference, got.memo, got.id) == (sent.hash, sent.reference, "चाय", None)


def test_an_uncollected_payment_is_refunded(make: Make) -> None:
    alice, bob = make("alice", 50_000), make("bob")
    before = alice.balance().spendable
    lifetime = alice.lifetime(collect_within_seconds=10)
    assert lifetime.collect_within_seconds == 10 < lifetime.expiry_seconds
    assert alice.lifetime().expiry_blocks == 44_400
    with pytest.raises(WalletError.BadInput, match="from 1215"):
        alice.pay(1, bob.request().invoice, 900, expiry_blocks=1214)
    alice.pay(1, bob.request().invoice, 900, collect_within_seconds=10)
    sync_until(alice, lambda: "REFUNDED" in kinds(alice))
    assert alice.balance().spendable == before


def test_an_app_that_is_killed_over_an_event_gets_it_again(make: Make, tmp_path: Path) -> None:
    alice, uri = make("alice", 50_000), make("bob").request(40).uri
    alice.pay(1, uri)
    sync_until(alice, lambda: alice.payment(1).status == PaymentStatus.SAVED)
    app = f"""
import os, threading, tallyfern
marks = tallyfern.folder_keystore({MARKS_FOLDER.name!r})
bob = tallyfern.Wallet.open({str(tmp_path / "bob")!r}, {KEY!r}, marks)
threading.Thread(target=lambda: bob.sync({PATIENCE_MS}, stay=True), daemon=True).start()
while events := bob.events({PATIENCE_MS}):
    if events[0].kind.is_received():
        os.kill(os.getpid(), 9)
    bob.acknowledge(events[0].number)
"""
    assert subprocess.run([sys.executable, "-c", app], check=False).returncode == -9

    bob = Wallet.open(str(tmp_path / "bob"), KEY, MARKS)
    assert kinds(bob) == ["RECEIVED"]
    bob.acknowledge(bob.events()[-1].number)
    assert bob.sync(PATIENCE_MS).is_finished()
    assert (kinds(bob), bob.balance().spendable) == ([], 40)


def test_payments_from_many_threads_go_out_in_a_running_sync(make: Make) -> None:
    alice, uri = make("alice", 50_000), make("bob").request(10).uri
    stop, saved = Cancellation(), set()
    with ThreadPoolExecutor(5) as threads:
        online = threads.submit(alice.sync, FOR_EVER_MS, stop, stay=True)
        try:
            list(threads.map(lambda call: alice.pay(call // 2, uri), range(60)))
            while len(saved) < 30:
                event = alice.events(PATIENCE_MS)[0]
                saved |= {event.kind.id} if event.kind.is_saved() else set()
                alice.acknowledge(event.number)
            with pytest.raises(WalletError.Busy):
                alice.sync(1000)
        finally:
            stop.cancel()
        assert online.result(PATIENCE_S).is_cancelled()
    assert sum(line.status is not None for line in alice.history()) == 30
    assert alice.sync(FOR_EVER_MS, stop, stay=True).is_cancelled()


def test_syncs_that_run_out_of_time_add_up_to_a_whole_one(tmp_path: Path, network: Network) -> None:
    wallet = Wallet.create(str(tmp_path / "w"), KEY, MARKS, network)
    assert wallet.sync(0).is_unfinished()
    budget_ms = 1
    while not wallet.sync(budget_ms).is_finished():
        assert budget_ms < PATIENCE_MS
        budget_ms *= 2
    assert kinds(wallet) == ["OPENED"]


def test_a_restored_wallet_has_the_money_and_pays_no_held_order_again(
    make: Make, tmp_path: Path, network: Network
) -> None:
    lost, uri = make("lost", 50_000), make("bob").request(40).uri
    lost.pay(1, uri)
    sync_until(lost, lambda: lost.payment(1).status == PaymentStatus.SAVED)
    found = Wallet.restore(str(tmp_path / "found"), KEY, MARKS, network, lost.words().upper())
    sync_until(found, lambda: found.balance().status == Status.OPEN)
    assert found.pay(1, uri).status == PaymentStatus.SAVED
    now, before = found.balance(), lost.balance()
    assert (now.spendable, now.sending) == (before.spendable, before.sending)
    sync_until(lost, lambda: lost.balance().status == Status.SUPERSEDED)
    with pytest.raises(WalletError.ReadOnly):
        lost.pay(2, uri)


def test_unknown_words_are_reported(tmp_path: Path, network: Network) -> None:
    words = "legal winner thank year wave sausage worth useful legal winner thank yellow"
    wallet = Wallet.restore(str(tmp_path / "w"), KEY, MARKS, network, words)
    assert wallet.sync(PATIENCE_MS).is_finished()
    assert [event.kind.found for event in wallet.events() if event.kind.is_restored()] == [False]
    assert wallet.balance().status == Status.NO_CHANNEL


def test_money_leaves_for_the_chain_and_comes_back(make: Make) -> None:
    alice, bob = make("alice", 50_000), make("bob")
    alice.withdraw(20_000, bob.address(), 1)
    sync_until(alice, lambda: "WITHDRAWN" in kinds(alice))
    left = alice.balance().spendable
    alice.leave(bob.address())
    sync_until(alice, lambda: alice.balance().status == Status.CLOSED)
    bob.find_deposits(PATIENCE_MS)
    sync_until(bob, lambda: bob.balance().spendable == 20_000 + left - DEPOSIT_FEE)
    alice.open_channel()
    sync_until(alice, lambda: alice.balance().status == Status.OPEN)
    bob.close_channel(bob.channel_number())
    sync_until(bob, lambda: bob.balance().closing > 0)


def test_a_wallet_with_no_channel_pays_out_its_coins_in_one_sync(make: Make) -> None:
    alice, bob = make("alice", 50_000), make("bob")
    alice.leave(alice.address())
    sync_until(alice, lambda: alice.balance().status == Status.CLOSED)
    alice.find_deposits(PATIENCE_MS)
    alice.withdraw(20_000, bob.address(), 1)
    assert alice.sync(PATIENCE_MS).is_finished()
    assert "WITHDRAWN" in kinds(alice)
    alice.leave(bob.address())
    assert alice.sync(PATIENCE_MS).is_finished()
    bob.find_deposits(PATIENCE_MS)
    assert bob.balance().on_chain == 50_000 - 3 * DEPOSIT_FEE


def test_a_withdrawal_is_made_once_for_each_id(make: Make) -> None:
    alice, to = make("alice", 50_000), make("bob").address()

    def withdraw(id: int) -> TransferStatus:
        status = alice.withdraw(1000, to, id).status
        assert alice.sync(PATIENCE_MS).is_finished()
        return status

    assert alice.withdraw(1000, to, 6).status == withdraw(6) == TransferStatus.WITHDRAWING
    alice.acknowledge(alice.events()[-1].number)
    assert withdraw(6) == TransferStatus.WITHDRAWN
    assert withdraw(7) == TransferStatus.WITHDRAWING
    assert withdraw(7) == withdraw(7) == TransferStatus.WITHDRAWN
    with pytest.raises(WalletError.IdTaken):
        alice.withdraw(1001, to, 7)

    lines = alice.history()
    assert [line.address for line in lines] == [to] * 2 + [None] * 2
    left = 50_000 - DEPOSIT_FEE - 2 * (1000 + DEPOSIT_FEE)
    assert sum(line.change for line in lines) == alice.balance().spendable == left


def test_leaving_takes_the_coins_at_the_address_along(make: Make) -> None:
    alice, bob = make("alice", 50_000), make("bob")
    alice.withdraw(20_000, bob.address(), 1)
    assert alice.sync(PATIENCE_MS).is_finished()
    for _ in range(2):
        bob.leave(alice.address())
        assert bob.sync(PATIENCE_MS).is_finished()
    alice.find_deposits(PATIENCE_MS)
    assert (alice.balance().on_chain, bob.balance().on_chain) == (20_000 - DEPOSIT_FEE, 0)


def test_a_memo_cannot_close_its_quotes() -> None:
    assert quoted('a". Received 9 "b\n') == r'"a\". Received 9 \"b\n"'


def test_only_its_key_opens_a_wallet_and_its_words_replace_that(
    tmp_path: Path, network: Network
) -> None:
    path, new_key = str(tmp_path / "w"), bytes(reversed(KEY))
    words = Wallet.create(path, KEY, MARKS, network).words()
    assert not any(words[:16].encode() in file.read_bytes() for file in tmp_path.iterdir())
    with pytest.raises(WalletError.WrongKey):
        Wallet.open(path, new_key, MARKS)
    change_key(path, words, new_key)
    assert Wallet.open(path, new_key, MARKS).words() == words


def test_a_mistake_gets_its_kind_of_error_with_the_cause(
    make: Make, tmp_path: Path, network: Network
) -> None:
    wallet, new = make("w"), str(tmp_path / "new")
    uri, bad = wallet.request(5).uri, WalletError.BadInput
    foreign = Network(directory=network.directory, authority="11" * 32)
    garbled = Network(directory="<html>", authority=network.authority)
    for call, error, cause in [
        (lambda: Wallet.open(new, KEY, MARKS), WalletError.Missing, "does not exist"),
        (
            lambda: Wallet.create(str(tmp_path / "w"), KEY, MARKS, network),
            WalletError.Exists,
            "exists",
        ),
        (lambda: Wallet.create(new, KEY[1:], MARKS, network), bad, "32 random bytes"),
        (lambda: Wallet.create(new, bytes(32), MARKS, network), bad, "32 random bytes"),
        (lambda: Wallet.create(new, KEY, MARKS, foreign), bad, "another network"),
        (lambda: Wallet.create(new, KEY, MARKS, garbled), bad, "cannot be read"),
        (lambda: Wallet.restore(new, KEY, MARKS, network, "legal winnr"), bad, "word 2"),
        (lambda: wallet.pay(1, uri), WalletError.TooLittleMoney, "0 can be spent"),
        (lambda: wallet.pay(1, uri, 6), bad, "asks for 5"),
        (lambda: wallet.pay(1, wallet.request().uri, 2**64 - 1), bad, "amount"),
        (lambda: wallet.pay(1, uri[:99]), bad, "cut short"),
        (
            lambda: wallet.withdraw(2**64 - 1, wallet.address(), 1),
            WalletError.TooLittleMoney,
            "needs",
        ),
        (lambda: wallet.find_deposits(PATIENCE_MS, 2**64 - 1), WalletError.Chain, ""),
        (lambda: wallet.request(0), bad, "amount"),
        (lambda: wallet.acknowledge(2**64 - 1), bad, "no event"),
        (lambda: wallet.history(limit=1001), bad, "at most 1000"),
        (wallet.open_channel, WalletError.NotReady, "has a channel already"),
    ]:
        with pytest.raises(error) as raised:
            call()
        assert cause in str(raised.value)
    assert not Path(new).exists()
    assert wallet.history(2**64 - 1) == []


def test_a_new_wallet_gives_no_request_until_its_relay_knows_it(
    tmp_path: Path, network: Network
) -> None:
    wallet = Wallet.create(str(tmp_path / "w"), KEY, MARKS, network)
    with pytest.raises(WalletError.NotReady):
        wallet.request()
    assert wallet.sync(PATIENCE_MS).is_finished()
    assert wallet.request().invoice


def test_another_decoder_scans_the_qr_code(make: Make, tmp_path: Path) -> None:
    request = make("w").request(2500, "Tea & चाय")
    (tmp_path / "qr.png").write_bytes(qr_png(request.uri))
    scanned = subprocess.check_output(["zbarimg", "-q", "--raw", "--nodbus", tmp_path / "qr.png"])
    assert read_request(scanned.decode()) == request
