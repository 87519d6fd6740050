# A claim is judged before the backup has come

A review of failing simulator seeds found a collected payment restored as `elsewhere` (S7). The relay had published a state that the diary lacked. The wallet took that close as done before the backup that proved the claim had come.

Such a close now stays open while it has an unproved claim and its relay has not answered. The wait ends a penalty window after the claim's expiry.

**Test.** `a_claim_that_only_a_late_backup_proves_is_received`.

**Cost.** With a dead relay the payment stays `pending`, and the close is followed, until then.
