"""An app's calls for names, orders and refunds."""

from collections.abc import Callable

import pytest
from conftest import sync_until
from tallyfern import Name, OrderState, Wallet, WalletError


def test_an_order_is_paid_once_and_refunded_in_parts(make: Callable[..., Wallet]) -> None:
    shop, buyer, other = make("shop", 10_000), make("buyer", 10_000), make("other", 10_000)
    with pytest.raises(WalletError.BadInput, match=r"U\+202E"):
        shop.set_name("Tea\u202e")
    shop.set_name("Tea Stall")
    request = shop.request_order("A17", 2500, "tea").uri
    with pytest.raises(WalletError.IdTaken):
        shop.request_order("A17", 2501, "tea")
    assert buyer.payee_name(request) == Name(text="Tea Stall", is_certified=False)

    reference = buyer.pay(1, request).reference
    with pytest.raises(WalletError.IdTaken, match="paid order A17 already"):
        buyer.pay(2, request)
    sync_until(buyer, lambda: buyer.payment(1).status.name == "SAVED")
    sync_until(shop, lambda: shop.order("A17").state == OrderState.PAID)
    other.pay(1, request)
    sync_until(other, lambda: other.payment(1).status.name == "SAVED")

    def is_declined() -> bool:
        shop.sync(5000)
        return bool(other.purchase(request).state == OrderState.DECLINED)

    sync_until(other, is_declined)
    assert shop.refund(reference, 1, 500).hash == shop.refund(reference, 1, 500).hash
    with pytest.raises(WalletError.BadInput, match="only 2000"):
        shop.refund(reference, 2, 2001)
    assert shop.refund(reference, 2).sale.refund_of == reference
    assert [(it.state, it.refunded) for it in shop.orders()] == [(OrderState.REFUNDED, 2500)]


def test_a_request_asks_for_its_payees_time_to_collect(make: Callable[..., Wallet]) -> None:
    buyer, trader = make("buyer", 100_000), make("trader")
    with pytest.raises(WalletError.BadInput, match="time to collect"):
        trader.set_time_to_collect(10**6)
    trader.set_time_to_collect(36_000)
    assert trader.time_to_collect() == 36_000
    lifetime = buyer.lifetime(60, request=trader.request().uri)
    assert lifetime.collect_within_seconds == 36_000
