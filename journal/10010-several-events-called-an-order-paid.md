# Several events called one order paid

**Found by** an independent test of the clients.

**How it showed.** An order was paid while the daemon was down. Its `accepted`, `pending` and `received` events then all had `order_state: paid`.

**Cause.** An event gets its order's state when the office takes it in, and only `received` events were held to saying `paid` once.

**Fix.** Every event passes that rule, in one place. No other kind may say `paid`, `late` or `overpaid`.

**Test.** `one_event_calls_an_order_paid_though_the_daemon_starts_after_its_payment`.
