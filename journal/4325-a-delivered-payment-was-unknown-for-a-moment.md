# A delivered payment was unknown for a moment

- **Found.** By an independent test of the operator's tools (test-ops-6).
- **Cause.** The leader had dropped the record, and its store did not have the receipt yet.
- **Fix.** The leader keeps each receipt in memory until its store has it.
- **Test.** `a_payment_is_found_straight_after_its_payer_has_heard_of_its_end`.
