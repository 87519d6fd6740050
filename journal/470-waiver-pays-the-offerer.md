# A waiver pays only the offerer

Bug: relay-2 2

**How it showed.** Two honest relays recalled a lock. The payer copied the waiver from the mempool, added the preimage, and took 190,000 of the
200,000. The payment ended as delivered, and the payee got nothing.

**Cause.** Both branches of the script check the receiver's key over the same script code. A `NONE|ANYONECANPAY` waiver was so a signature for the
preimage branch too, to any outputs.

**Fix.** The waiver is `SINGLE|ANYONECANPAY` over a payout to the offerer, of all but 680. A waiver that 0.4.0 stored no longer verifies, so it is never
broadcast, and its receiver sends a new one at each block.

**Tests.** `a_waiver_does_not_let_whoever_knows_the_preimage_take_the_lock`, `a_waiver_beside_the_preimage_pays_nobody_but_the_offerer`,
`a_waiver_that_leaves_the_outputs_open_is_never_broadcast`.

**Cost.** A return always pays 680, and needs a fee coin above four times the usual rate.

**Left.** A payer that shows its own preimage on chain still has the payment called delivered (R3). It pays in full, and the payee is not paid:
`a_payer_that_shows_its_own_preimage_cannot_have_an_unpaid_payment_called_delivered` is an expected failure.
Reading such a spend as a return would not help, as any transaction can show a preimage. An old waiver that is already in a mempool cannot be recalled.
