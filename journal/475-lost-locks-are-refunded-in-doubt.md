# A payment whose lock went with an ended trunk is refunded only in doubt

Bug: K2, rule 4

**How it showed.** A deep reorg took a trunk lock from under a paid claim, and the relays stayed apart past the cutoff. The payer was refunded plainly, so no
token came, and the record went. The payee stayed pending, or was told "delivered" (journals 268 and 286).

**Cause.** A payment that was held again did not remember that its payee's relay may have paid against its lock.

**Fix.** When an attempt fails in any way but a return on an open trunk, its hash goes into a new table. Such a payment is refunded in doubt, at the same height
as before. Its record then stays until the relay that lost the lock has taken the token.

**Tests.** In `reorgs::trunks`: `a_claim_on_a_lost_lock_that_comes_after_the_refund_lapses`, which has a new leader before the cutoff, and the four after it.
The simulator no longer lets any harsh run show a payment as received that was not delivered: only one whose payee's channel or close was undone.

**Cost.** A table, and a token's round trip for these refunds.

**What failed.** At first the table had only the hash. If the payment then followed its payee, the token went to the new relay, and the old one was told "delivered".

**Left.** Only one relay gets the token. The old one misses it if the payment is in doubt at the new one too, or if it is retired and has no link at the refund.
