# A claim that reaches a held payment delivers it

**Problem.** Seed 10048209 left two payments pending at the payee for good, and refunded at the payer.
A trunk closed in mid-update while its relays were cut apart. The commitment with the locks confirmed,
and the payee's relay paid the payee against them. A reorg of 100 blocks then confirmed the other live
commitment, which had no such locks. The payer's relay took the attempts for failed and held the
payments again. When the link came back it got both preimages, before the cutoff, but only a
*forwarded* payment could be delivered. It answered "await the token" and then refunded them plainly,
which brings no token. The drained relay in that run played no part.

**Choice.** R3 already says that a preimage which arrives before the refund is recorded means delivered.
That now holds for a held payment too. No lock pays the payee's relay, so it is repaid as after a trunk
lock's timeout. No stored format changes.

**What was wrong with the first form.** It delivered any held payment at once. A lying peer that had the
preimage could so get round the cutoff (R21), or be paid from a hold in a void channel (R22). The claim now
passes the same gate as a release, with its read of the tip. A test plays the first of those lies.

**Not chosen, and not tried.** Keeping every payment whose signed lock is absent from the close
forwarded until its expiry, so that its refund is in doubt. That would delay ordinary refunds by 30 blocks.

**Still open,** from reading the code. If the relays stay apart past the cutoff after such a reorg, the
plain refund comes first. The payee keeps the money at its relay's cost, and stays pending, or is told
"delivered" if the payer's record has gone. To close that, the payer's relay must remember that the lock
was once on chain, and refund such a payment only in doubt.
