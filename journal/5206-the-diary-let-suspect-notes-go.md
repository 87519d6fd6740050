# The diary let suspect notes go

A known issue. A note that had paid for an unknown sale left the diary after 90 to 180 days. A second restore then took that sale's id for free.

**Fix.** Each chapter tells those notes' lines again, with its ids.

**Test.** `a_sale_that_only_a_lost_phone_knew_is_in_doubt_after_a_second_restore_months_later`, which failed before.
