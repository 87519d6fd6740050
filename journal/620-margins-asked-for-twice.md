# A payee that revealed, and then declined to claim

Bug: new, in the fix of wallet-2 1 (404)

A relay filled its quota at the towers, swallowed the upload, and chose the nearest timeout that the payee would reveal for. The payee
stayed awake and closed, and then made no claim. With one tower that read the record, the relay would have had the payment.

**Cause.** The reveal counts a fade, and a penalty window for a lock of over 150. On chain the phone asked for both again, and the
wait for the towers' refusal had used a block of them.

**Fix.** In a wake that began before the commitment and the timeout, a gated claim needs no further fade, and only the going rate.
Its three blocks, its bytes and the answer's age still count.

**Tests.** `a_payee_that_stays_awake_claims_the_largest_batch_…` and `…_the_dearest_lock_…`. Each tries twelve timeouts, and one robbed it.
They passed at first, as the relay was stopped, which sent the record directly at once.

**Cost.** The wake's height is reckoned by the phone's clock. A phone that is online with a dead link counts as awake.
