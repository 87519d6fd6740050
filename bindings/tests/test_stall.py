"""An app's calls for a sale with little coverage."""

from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import KEY, MARKS, kinds, sync_until
from tallyfern import Network, PaymentStatus, Wallet, WalletError


def has_ticket(wallet: Wallet, payment: int) -> bool:
    try:
        return wallet.ticket(payment).qr_png.startswith(b"\x89PNG")
    except WalletError.NotReady:
        return False


def test_a_ticket_counts_once_and_only_an_unsaved_payment_is_cancelled(
    make: Callable[..., Wallet],
) -> None:
    buyer, trader = make("buyer", 100_000), make("trader")
    for payment in (1, 2):
        buyer.pay(payment, trader.request(2500, "rice").uri)
    assert buyer.cancel_payment(2)
    assert buyer.payment(2).status == PaymentStatus.CANCELLING
    sync_until(buyer, lambda: has_ticket(buyer, 1))
    sync_until(buyer, lambda: buyer.payment(2).status == PaymentStatus.CANCELLED)
    assert len(buyer.history(status="cancelled")) == 1
    with pytest.raises(WalletError.BadInput, match="is saved"):
        buyer.cancel_payment(1)

    code = buyer.ticket(1).code
    accepted = trader.accept(code)
    assert (accepted.amount, accepted.memo, accepted.clock_unchecked_ms) == (2500, "rice", None)
    assert (trader.accepted(), trader.balance().accepted) == ([accepted], 2500)
    assert kinds(trader)[-1] == "ACCEPTED"
    with pytest.raises(WalletError.BadInput, match="only once"):
        trader.accept(code)
    sync_until(trader, lambda: trader.balance().spendable == 2500)
    assert trader.accepted() == []


def test_a_statement_adds_up_and_a_backup_restores_its_lines(
    make: Callable[..., Wallet], network: Network, tmp_path: Path
) -> None:
    old = make("old", 100_000)
    statement = old.statement("2020-01-01", zone="+03:00")
    assert (statement.total.opening, statement.total.closing) == (0, old.balance().spendable)
    assert ",deposited,100000," in old.statement_csv(statement)
    new = Wallet.restore(str(tmp_path / "new"), KEY, MARKS, network, old.words(), old.backup())
    assert new.history()[-1] == old.history()[-1]
