# A restore in mid-renewal said *elsewhere*

**Found by** an independent test of renewed orders, which brought it. 6 of 20 cuts left an unpaid order as `elsewhere`, with its id refused.

**The cause.** The phone left no receipt for the return of a lapsed hold whose order went on, as a relay could have passed that off as the order's end. A restore then found the line, no hold, and no proof. The simulator's test allowed that end.

**The fix.** Such a return has a receipt of its own kind. An order is renewed only once towers have withdrawn its line. So if the whole diary still has the line, the receipt proves that the order is rejected. If the diary has no line, the restore makes none for that hold, as it would a moment later.

**Not chosen.** Sending the withdrawing page ahead of the signature orders nothing, as the relay takes the signature whether or not towers take the page.

**Tests.** `a_restore_at_any_moment_shows_one_line_at_most_and_rejects_nothing_that_is_paid` no longer allows `elsewhere`.
`the_relay_gets_no_receipt_for_a_hold_whose_order_goes_on` counted receipts. In its place `no_relay_has_a_restored_wallet_reject_an_order_that_was_renewed_and_paid` plays the lie that it guarded against.
