# A payment lapsed with a nearer one

A scripted test of restores found a payee that was told *lapsed*, and then *received*. A payee that only slept through its close saw the same.

**Cause.** A claim lock has the timeout of its nearest payment. When it timed out, the wallet called all its payments lapsed, though the payers of the later ones still held them.

**Fix.** Such a payment stays pending, in no channel. Its next claim takes its line over, and it lapses once no lock could pay it any more. It is kept apart from the claimed payments, so nothing that signs, spends or fills an order sees it. If another phone may collect it, it ends as *elsewhere*. Ending it so at once would be simpler, but would leave a true refund untold.

**Tests.** `a_payee_that_is_restored_after_one_cutoff_of_its_batch_hears_one_end_of_the_rest`, and `a_payment_that_outlives_its_lock`.
