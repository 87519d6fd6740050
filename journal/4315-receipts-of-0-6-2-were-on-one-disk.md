# Receipts of 0.6.2 were on one disk

- **Found.** By an independent test of the operator's tools (OP7). With that replica stopped or replaced, `payment` said that no relay knew the payment.
- **Cause.** The upgrade left those files where they were, outside the replicated state.
- **Fix.** Before `deploy` starts a replica, it copies to it each such file that a mate has. For 90 days after a relay's upgrade, `payment` exits with 2 if it finds nothing while one of that relay's replicas is silent. Only a leader can write the replicated state, so importing them there would have missed followers' files.
- **Test.** `a_receipt_from_before_the_upgrade_outlasts_each_disk_in_turn`.
- **Cost.** Two more calls of ssh for each replica that is started, and up to 1 GiB more on its disk. Nothing copies the files of nodes that are run without `deploy`.
