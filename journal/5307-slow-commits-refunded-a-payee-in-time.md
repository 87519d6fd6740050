# Slow commits refunded a payee that was in time

It was known from a review of the promises (K58). With commits of seconds, a payment that was released before its cutoff was refunded.

**Causes.** The payee's relay dropped the letter at the cutoff, while the lock for its release was on the way. It also began no claim that its own delay would carry past the last deadline, though a close comes 30 blocks later.

**Fix.** A letter stays while its release awaits an answer, up to the last block in which a claim can begin. The relay's delay may use those 30 blocks.

**Test.** `with_a_real_networks_margins_the_slowest_commits`.

**Left.** The short margins of tests have no such blocks.

K58 also named a payer whose channel is closing. That payment is delivered (`a_payment_whose_payer_closes`). The docs and the simulator now excuse only a breach or a reorg.
