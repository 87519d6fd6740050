# Two withdrawals under one id were listed as one

An independent test of restores found it (c2-restore-5). It takes `allow-orders`.

**Cause.** The restore joined all entries with the same id and terms.

**Fix.** Two that are made, and have spent different coins, stay apart. Any other entry joins the one that is nearest in time.

**Test.** `two_withdrawals_under_one_id_are_both_restored`.
