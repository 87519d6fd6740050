# Sending withheld notes skipped a payment's checks

An independent test of the clients found three cases. A `pay` that sends withheld notes counted as a repeat. So it paid an expired order, and passed a token's limits. After a restore it reported `saved` and sent nothing.
It is now checked and charged as a new payment. A restored wallet refuses it, as it has no key for those notes.
Tests: `withheld_notes_are_not_sent_for_an_order_that_has_expired`, `a_token_sends_withheld_notes_only_within_its_limits` and `a_restored_wallet_does_not_report_a_withheld_sale_as_sent`.
