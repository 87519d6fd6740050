# A late claim in a timely commitment put a refund off

**Found by** a review of journal 6017. A restored payee put a refund's token off until its close was over if the commitment had confirmed by the expiry, even though the claim had not. After 30 days of sleep it would keep the payment.

**Cause.** The stored report of a close has the commitment's height, and not the claim's.

**Fix.** Each look at the chain notes, in memory, which claims were taken too late to prove a delivery. Their tokens count at once.

**Test.** `a_restored_payee_takes_a_refund_at_once_if_only_its_claim_came_too_late`.
