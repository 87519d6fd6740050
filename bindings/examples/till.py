"""A shop's till."""

import threading
import uuid
from collections.abc import Callable
from typing import Any

from tallyfern import Cancellation, Wallet


def sell(shop: Wallet, price: int, show: Callable[[str], None], wait_ms: int = 120_000) -> bool:
    """Shows a request, and stays online until that is paid. Tells whether it was."""
    # Other buyers' payments can arrive at any time, so each sale has a memo of its own.
    request = shop.request(price, f"lunch {uuid.uuid4()}")
    screen_closed = Cancellation()  # type: ignore[no-untyped-call]
    is_paid = False
    online = threading.Thread(target=lambda: shop.sync(wait_ms, screen_closed, stay=True))
    online.start()
    show(request.uri)
    while True:
        was_online, events = online.is_alive(), shop.events(200)
        for event in events:
            kind: Any = event.kind  # UniFFI gives a type checker no types for the variants.
            if kind.is_received() and kind.amount >= price and kind.memo == request.memo:
                is_paid = True
                screen_closed.cancel()
            shop.acknowledge(event.number)
        if not was_online and not events:
            return is_paid
