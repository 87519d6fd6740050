# A payment that waits for a lapsed neighbour

**Seed 240001513, traced.** The payee signed a lock of eight payments and slept before its reveal. At block 75 its relay closed, as the first payment's deadline had come. The payee woke in the same block, past that
payment's cutoff, and so left the lock shut. Five payments that still had time then waited for its timeout. That is `does_not_wait_for_a_lapsed_neighbour`, which has the case as a fixed scene. The seed no longer reaches it.

**Tried.** The payee opens a published lock whenever towers still take its record, whatever the cutoff. The scene then passes. But a lock opens only with all its preimages, so the lapsed payment is paid too, and
`a_close_over_a_payment_that_expires` fails the simulator's check of deadlines. Promise 3 says that such a payee is refused, so the change was dropped.

**Not tried.** The relay cannot offer the others again in the next channel, as the payee could then take them twice. It could once the payee had signed the lock over to it, as a payer waives a hold.
That needs a further leaf in the lock's script.

The new check of `Taken` (journal 2440) was tried on a tower that does not wait for its disk. Five of the 19 tests of claims that are cut short then fail by it.
