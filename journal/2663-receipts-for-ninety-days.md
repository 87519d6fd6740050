# Receipts for ninety days

**Partly overturned** by [9422](9422-receipts-at-full-rate.md), which raises the bounds.

A receipt had no amount, and lay in an unsynced file of the replica that led. It went with that disk.

Receipts are now keys of the replicated state, written in the batch that decides the payment. No leader loads them. They lie in volumes of at most
a day or 262,144 receipts, so a search is at most 128 reads, and pruning scans only the oldest volume.

One record for each turn would save keys at the peak. But at a low rate each turn has one receipt, and a search would read them all.
Files on every replica would need a transfer of their own to fill a new disk.

The costs are one small write for each payment, a deletion later, and a larger state to copy to an empty replica. None was measured at the bound.

`receipts_outlast_a_torn_write_and_one_change_of_file` went with the files. The tests in `parts/archive.rs` guard the bounds, and the operator's month
finds a payment after each of three disks has been wiped.
