# A rolling upgrade shared no old receipts

A test of the fix in [4315](4315-receipts-of-0-6-2-were-on-one-disk.md) upgraded from 0.7.0 with `apply` and `restart`, and replaced one disk. The receipts from before 0.7.0 were gone.
Only a start copied them to the mates. A restart now does too. The test is `a_receipt_from_before_the_upgrade_outlasts_each_disk_in_turn`.
