# A relay forgot a debt before it was repaid

**Found by** an independent test of restores. A payee that owed a repayment was restored with no tower in reach, and left with the refunded payment.

**Cause.** If the channel that had paid it was closed, the payee let its relay forget the payment as soon as the diary had the debt. No backup then told of it.

**Fix.** A wallet says `VerdictStored` only once it owes nothing, and goes back to an earlier relay for that. The bookmark is sent as before.
The relay now repeats the verdict. For a debt in a later channel the wallet does not answer that with `Repay`, as it may not sign before its page is stored.

Refusing `leave` until towers answer was rejected: towers that are gone for good would then lock every restored wallet's money in.
So the payee still keeps the payment if it leaves while that relay is silent too.

**Tests.** `a_debt_that_only_the_diary_has_is_not_spent_before_a_tower_is_reached`, and the four after it.
