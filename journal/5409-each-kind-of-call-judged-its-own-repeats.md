# Each kind of call judged its own repeats

An independent test of the connectors found that a refund with another time to collect got 200 (O4), and that "the rest" could pass for a repeat of a part (CONN-14). By reading, a lost office missed a repeated refund's charge (L3), and charged an old withdrawal today (L4).
Payments, refunds and withdrawals each had their own copy of the logic. `Voucher::admit` now charges a new order, refuses other terms, and charges a repeat that the office lacks at its own time.
Test: `a_refund_with_another_time_to_collect_is_no_repeat`.
