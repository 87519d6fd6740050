# A blank lock ended before its payment

**Found by** an independent test of cut wakes, on real processes.

**How it showed.** Payees with one payment of 20 days had a wake cut in mid-claim. On day 7 their relay closed their channels, and they could not collect, 13 days before the cutoff.

**Cause.** So that no payer could tie a relay's money up for long, a blank lock's timeout was capped at the longest time to collect. The relay then backed the lock with that timeout, and every deadline follows the lock.

**Fix.** The cap on the timeout is gone. The relay drafts blank only if the batch's nearest payment is within the cap, and otherwise sends an ordinary draft.
It backs a lock only if that has exactly its nearest payment's timeout, so a capped lock that 0.9.0 drafted is cancelled, and claimed again.

**Not chosen.** With no blank draft beside any long letter, a stranger could slow every wake of a payee.

**Tests.** `a_payee_whose_wake_is_cut_in_mid_claim_has_all_of_its_payments_time` failed without the fix. `a_long_letter_beside_a_usual_one_costs_no_round_trip` guards the usual case.
`a_blank_lock_stands_no_longer_than_a_payee_can_ask_for` expected the capped timeout, and now expects no blank lock past the cap.

**Cost.** A payee whose letters all have over 7 days left waits a fourth round trip. A lock that 0.9.0 has already backed keeps its timeout.
