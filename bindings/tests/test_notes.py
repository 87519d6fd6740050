"""An app's calls for a sale with both phones offline."""

from collections.abc import Callable

import pytest
from conftest import kinds, sync_until
from tallyfern import Wallet, WalletError


def test_notes_pay_under_the_traders_cap_though_the_buyer_never_syncs_again(
    make: Callable[..., Wallet],
) -> None:
    buyer, trader = make("buyer", 100_000), make("trader")
    request = trader.request(2550, "rice").uri
    with pytest.raises(WalletError.TooLittleMoney):
        buyer.pay_from_purse(1, request)
    before = buyer.balance().spendable
    buyer.keep_purse(5000, step=10)
    sync_until(buyer, lambda: [sum(purse.notes) for purse in buyer.purses()] == [5000])
    assert buyer.balance().spendable + buyer.balance().purse == before

    notes = buyer.pay_from_purse(1, request)
    assert buyer.pay_from_purse(1, request) == notes
    with pytest.raises(WalletError.BadInput, match="cap of 0"):
        trader.accept(notes.code)
    trader.set_note_cap(3000)
    accepted = trader.accept(notes.code)
    assert (accepted.amount, accepted.memo, accepted.is_confirmed) == (2550, "rice", False)
    assert (trader.balance().unconfirmed, kinds(trader)[-1]) == (2550, "FUNDED")
    sync_until(trader, lambda: trader.balance().spendable == 2550)
    assert {it.sale.part_of for it in trader.history()} == {accepted.reference}
