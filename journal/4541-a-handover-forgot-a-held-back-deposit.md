# A handover forgot a deposit that was held back from a leave

Found by an independent test of the operator's tools (test-ops-1). The old phone said that a coin stays. The new phone sent it to the leave's address.

**Cause.** The estate had the leave's address, but not the coins that must not go there.

**Fix.** It has both. The version of the history in an estate or a backup rises to 3, so 0.7.0 cannot read a new one. Older ones are still read.

**Test.** `a_deposit_that_is_held_back_from_a_leave_stays_after_a_handover`, which failed before.
