# An order of 0.6.2 was paid again, unless its file was upgraded directly

Found by an independent test of handovers (check-handover-1). An equal order was paid again in an heir of 0.6.2, in a file that 0.7.0 had converted, after a restore, and past the newest 25,000.

**Cause.** Only [one conversion](4540-an-equal-order-from-before-the-upgrade.md) noted the terms of orders with drawn ids.

**Fix.** The look for an equal order does it, for all lines that have come since the last look, by whatever way. It compares the payee's mark, which a diary's line has too.
The first order with no id after the upgrade reads the history once. A restore from the words alone still has only the ids of lines before the last 1,000.

**Test.** `an_order_with_a_drawn_id_is_known_again_whenever_its_line_comes`.
