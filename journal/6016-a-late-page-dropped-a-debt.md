# A late page dropped a debt

**Found by** an independent test of restores (c3-twice-3), which journal 6111 fixed only in part. A payee that had spliced was restored with no tower in reach, and kept a refunded payment.

**Cause.** The relay's receipt named the paying state in the new channel. A late page replaced it with a state of the channel before the splice, so the debt looked unprovable.

**Fix.** A page with a pending payment does not replace the paying state that the wallet has for the same channel.

**Test.** `a_late_page_from_before_a_splice_drops_no_debt`. On real processes, 9 of 10 payees kept the payment without the fix, and none of 10 with it.
