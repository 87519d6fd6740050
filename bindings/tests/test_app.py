"""What an app shows and schedules: causes, amounts, times and the log."""

import re
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import (
    BLOCK_MS,
    KEY,
    MARKS,
    PATIENCE_MS,
    PATIENCE_S,
    ROOT,
    cluster,
    network_of,
    sync_until,
)
from tallyfern import (
    Currency,
    Holdup,
    LogLevel,
    Rejection,
    SyncReason,
    Wallet,
    WalletError,
    WalletLogger,
    set_logger,
)

Make = Callable[..., Wallet]


class Log(WalletLogger):
    def __init__(self) -> None:
        self.lines: list[tuple[LogLevel, str]] = []
        self.is_broken = False

    def log(self, level: LogLevel, line: str) -> None:
        self.lines.append((level, line))
        if self.is_broken:
            raise OSError("the log is full")


@pytest.fixture
def log() -> Iterator[Log]:
    yield Log()
    set_logger(None, LogLevel.WARNING)


def test_the_finest_log_shows_no_secret(make: Make, log: Log) -> None:
    set_logger(log, LogLevel.TRACE)
    alice, bob = make("alice", 987_654), make("bob")
    request = bob.request(765_432, "medicine")
    payment = alice.pay(1, request.uri)
    alice.sync(PATIENCE_MS)
    sync_until(bob, lambda: bob.balance().spendable > 0)
    alice.withdraw(123_456, bob.address(), 2)
    sync_until(alice, lambda: alice.balance().sending + alice.balance().withdrawing == 0)

    assert {level for level, _ in log.lines} >= {LogLevel.INFO, LogLevel.DEBUG, LogLevel.TRACE}
    text = "\n".join(line for _, line in log.lines)
    words = " ".join(alice.words().split()[:2])
    for secret in [words, "medicine", request.invoice[:24], payment.reference, bob.address()]:
        assert secret not in text
    assert not re.search("987,?654|765,?432|123,?456", text)
    assert not re.search(r"[0-9A-Za-z+/]{20}|(\d+, ){8}", text), "a key, a hash or raw bytes"


def test_a_logger_gets_its_level_alone_and_its_failures_stop_nothing(make: Make, log: Log) -> None:
    log.is_broken = True
    set_logger(log, LogLevel.INFO)
    wallet = make("w")
    set_logger(None, LogLevel.TRACE)
    wallet.sync(PATIENCE_MS)
    assert log.lines == [
        (LogLevel.INFO, f"a sync begins budget_ms={PATIENCE_MS} stay=false"),
        (LogLevel.INFO, "a sync has ended outcome=Finished"),
    ]


def test_the_hint_follows_a_payment(make: Make) -> None:
    alice, bob = make("alice", 50_000), make("bob")
    hint = alice.next_sync()
    assert hint.reason == SyncReason.ROUTINE
    assert 0 < hint.delay_ms <= 10_800 * BLOCK_MS
    alice.channel_number()
    assert alice.next_sync().reason == SyncReason.ROUTINE, "a question is no order"

    alice.pay(1, bob.request(2500).uri)
    assert (alice.next_sync().reason, alice.next_sync().delay_ms) == (SyncReason.DUE, 0)
    alice.sync(0)
    assert alice.next_sync().reason == SyncReason.RETRY
    assert alice.sync(PATIENCE_MS).is_finished()
    assert alice.next_sync().reason == SyncReason.WAITING
    assert alice.next_sync().delay_ms < hint.delay_ms

    sync_until(bob, lambda: bob.balance().spendable == 2500)
    sync_until(alice, lambda: alice.next_sync().reason == SyncReason.ROUTINE)
    assert alice.balance().sending == 0
    alice.find_deposits(PATIENCE_MS, 5000)
    assert alice.next_sync().reason == SyncReason.DUE


def test_a_saved_payment_has_its_deadlines_as_times(make: Make) -> None:
    alice, bob = make("alice", 50_000), make("bob")
    day_ms = 86_400_000
    payment = alice.pay(1, bob.request(2500).uri, collect_within_seconds=2 * day_ms // 1000)
    assert alice.deadlines(1) is alice.deadlines(2) is None
    assert alice.sync(PATIENCE_MS).is_finished()
    deadlines = alice.deadlines(1)
    # A phone offers with 0.5% more time than was asked for.
    assert round((deadlines.collect_by_ms - payment.created_ms) / day_ms, 2) == 2.01
    assert deadlines.expiry_ms - deadlines.collect_by_ms == 1200 * BLOCK_MS
    assert alice.time_of_block(2**32 - 1) - alice.time_of_block(0) == (2**32 - 1) * BLOCK_MS
    sync_until(bob, lambda: bob.balance().spendable == 2500)
    sync_until(alice, lambda: alice.balance().sending == 0)
    assert alice.deadlines(1) is None


def test_a_rejection_has_one_type_wherever_it_is_shown(make: Make) -> None:
    alice = make("alice", 50_000)
    assert alice.pay(1, make("bob").request(2500).uri).rejection is None
    alice.close_channel()
    sync_until(alice, lambda: alice.payment(1).status.name == "REJECTED")
    (event,) = (event.kind for event in alice.events() if event.kind.is_rejected())
    (line,) = (line for line in alice.history() if line.id == 1)
    assert {it.rejection for it in [event, line, alice.payment(1)]} == {Rejection.CHANNEL_CLOSED}


def test_a_network_with_no_currency_has_bare_amounts(make: Make) -> None:
    amounts = make("w").amount_format()
    assert (amounts.currency(), amounts.format(2500), amounts.parse("2,500")) == (
        None,
        "2,500",
        2500,
    )
    with pytest.raises(WalletError.BadInput, match="names no currency"):
        amounts.parse("25 KES")


def test_apps_on_a_network_with_a_currency_that_then_goes_down(tmp_path: Path) -> None:
    built = ROOT / "target/bindings"
    with cluster(tmp_path / "cluster", "--currency", "KES:2") as directory:
        wallet = Wallet.create(str(tmp_path / "w"), KEY, MARKS, network_of(directory))
        assert wallet.time_of_block(1) is None
        assert wallet.sync(PATIENCE_MS).is_finished()
        java = ["java", "-cp", f"{built}/*:/usr/share/java/jna.jar", f"-Djna.library.path={built}"]
        subprocess.run([*java, "AppKt", directory, tmp_path], check=True, timeout=2 * PATIENCE_S)
    assert wallet.sync(300).holdup == Holdup.RELAY

    amounts = wallet.amount_format()
    assert amounts.currency() == Currency(code="KES", decimals=2)
    assert amounts.format(102_550) == "1,025.50 KES"
    for text in ["1,025.50 KES", "kes 1025.5", " 1025.50 ", "102550 units"]:
        assert amounts.parse(text) == 102_550
    assert amounts.parse("25") == 2500
    for text in ["", "12,50", "2.500", "25 USD", "-1", "1e3", "25.", "9" * 30, "KES"]:
        with pytest.raises(WalletError.BadInput):
            amounts.parse(text)
