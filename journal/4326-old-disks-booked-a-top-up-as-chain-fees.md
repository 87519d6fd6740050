# Old disks booked a top-up as chain fees

- **Found.** By an independent test of the operator's tools (test-ops-8). The books showed 11 billion in fees, and as much won in closes.
- **Cause.** A splice that was in no record was taken for a close.
- **Fix.** Its coins, less its change, are booked as `lost_coins`.
- **Test.** `a_top_up_that_old_disks_lack_is_not_booked_as_a_fee`.
