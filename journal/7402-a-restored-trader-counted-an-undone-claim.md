# A restored trader counted a claim that her own breach had undone

The simulator found it, and [6502](6502-an-order-counted-a-claim-that-a-breach-had-undone.md) left it. The order counted as paid, and its true payment was declined.

**Cause.** A relay says `Unclaimed` if it never had the preimage, and also once a lost phone has taken the verdict. So a restored wallet believed no denial.

**Fix.** A phone takes a verdict only once towers have its page, and a bookmark goes first. A wallet that has all pages therefore believes the denial, as the lost phone would have.
A penalty or a receipt must prove the breach. With pages missing, the claim still counts, or the order could be paid twice.

**Tests.** `a_restored_trader_does_not_count_a_claim_that_her_own_breach_undid`, and the control `a_restored_trader_counts_a_delivered_claim_that_her_own_breach_has_forfeited`. No cost.
