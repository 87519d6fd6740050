# A payee waives a lock that it may not open

Random runs found K31 (journal 2444). A payee vanished in mid-claim, and woke after its relay had closed over the batch's first payment. It could not open the lock without that lapsed payment.
So the others waited up to 32 minutes for the timeout, and some were refunded.

**Fix.** The payee signs the relay's timeout again, with no wait. Once that is final, the payments are shown in the next channel, as after any timeout. The lapsed one is refunded sooner too.

No further leaf was needed. In the relay's commitment the timeout takes both signatures, and those fix its wait. A *waivable* lock only leaves the wait out of the script, as the split does.

**Options.**

- A new kind of channel would have cost a splice of every channel. So each lock says whether it is waivable.
- The mark is the timeout's top bit, which an earlier wallet refuses. It would have accepted a marked window, and new towers would then have built another script than it had.
- An earlier tower could not claim such a lock. So it needs the feature `waivers`, which the directory has only once every node does. The payee checks that itself.
- Batches by cutoff would cost a round trip for each cutoff, and were not built.

**Safety.** A relay with a waiver and the preimages could keep the payments. So a wallet waives only if no reveal has left it, and the first cutoff has passed or the commitment is buried and too old for towers.
A restored wallet cannot know the first, and still waits. So does a payee that published its own commitment, where the relay's timeout has no second signature.

**Cost.** Two bytes in a draft with several payments.

Tests: `a_payment_does_not_wait_for_a_lapsed_neighbour`, `is_never_waived_not_even_after_a_restore`. Journal 5970 has since made the rule stricter.
