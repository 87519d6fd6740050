# Tests that are strict again

A review ([11004](11004-what-the-tests-of-the-second-fixes-left-open.md)) judged that dockets had let three tests skip their old paths, and that renewals had left two rules untested.

- `a_paid_claim_does_not_lapse_in_a_restore_that_lacks_its_last_pages` runs with no dockets too, and then wants *elsewhere*.
- `a_restored_payee_keeps_what_the_chain_has_paid_it_in_time` has no dockets, so the chain alone must do.
- `a_sync_ends_with_its_pages_refused_and_its_relay_keeps_what_they_say` runs with no dockets too, and then wants the lost phone's order. With a docket, the line that only the backup has still comes second, as a backup dates nothing.
- `a_hold_that_lapses_in_its_own_session_or_has_a_fixed_expiry_is_rejected` is new.
