# A delivered payment was unknown for a moment

- **Found.** By an independent test of the operator's tools (test-ops-6).
- **Cause.** The leader had dropped the record, and its store did not have the receipt yet.
- **Fix.** The leader keeps each receipt in memory until its store has it.
- **Test.** `a_leader_knows_a_receipt_until_its_store_has_it`. The cause is by reading: two tests with real processes missed the race without the fix, and were dropped.
