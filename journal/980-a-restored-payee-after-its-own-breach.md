# A restored payee after its own breach

Bug: K30, the part that a receipt can prove. Seeds 92001545 and 93006346; see 634.

**How it showed.** "Delivered, got [Pending]". The payee revealed a claim, its state 0 was published with an empty vault, and it was restored.

**Wrong guess.** That the payment never ended. It ended as *elsewhere*, when the close did. The finding names one copy only, and that was the lost phone's.

**Cause.** A backup can make any commitment look old, so a restored wallet took its own for revoked only once it saw the penalty. Nobody takes an empty vault.

**Fix.** A phone signs at most one state past the one that it can publish. So its own receipt for a state two or more past the published one proves that this was revoked, and that
the claim was paid and then forfeited. The wallet then does what one that was never lost does: it shows *received* on the verdict, or takes the payment in its next channel. Nothing rests on the backup's states.

**Tests.** `a_payee_that_is_restored_after_its_own_breach_shows_a_delivered_claim_as_received`, which was an expected failure, and
`a_claim_that_its_own_breach_leaves_out_is_paid_to_a_restored_payee_in_the_next_channel`.
`a_receipt_does_not_make_the_commitment_with_its_own_lock_look_revoked` fails if one state past is taken for enough.

**Not done.** With no such receipt and no penalty the payment still ends as *elsewhere*, and so does a payer's hold.

**Cost.** None. As for any payee that has published a revoked state, a lying relay can have it show as received a claim that it has forfeited.

## The other failures of 20,000 seeds from 93000000

Neither is fixed.

| seed | finding | cause |
| --- | --- | --- |
| 93009074 | deadline | A fault of the check. The payee revealed in a wake that began at the cutoff, but a crash at that write had lost its `Pending` event. `was_revealed_late` goes by the first such event, which was a restore's, 14 blocks after the delivery. |
| 93013963 | left over | The workload meets a stated limit. Its user closes channel after channel, so its relay gives it no other that day, and the other two relays are draining or retired. It keeps its coins. |
