# A withdrawn letter was the only proof of a refund

Found by a tester of the relay's fixes, on real processes, 3 times in 3. It is a side effect of [1580](1580-a-letter-that-outlived-its-payment.md).

A breach of a payer's channel had its relay refund a held payment early. The relay then got disks from before that, and was abandoned.
The payer slept until after the expiry, and showed *elsewhere*. 0.6.1 showed *refunded*. The payer has the same money in both.

**Cause.** The old disks have the payment as held, so the relay calls it refunded only if the payee's relay still has the letter (R24).
The early refund has withdrawn that. `withdraw_if_refunded` spares the letters of a relay that is old already, and cannot know that it will be.

**Not fixed.** The fix of 1580 is kept. Its bug took only an early refund, and kept a payee's commands failing until the cutoff. This one
takes three old disks as well, and costs no money. A missing letter cannot count as a refund, as that of a delivered payment is gone too.
The payee's relay would have to keep what was withdrawn, which is a change of format. That was not tried.

**Tests.** `a_refund_that_old_disks_have_lost_is_shown_after_a_breach` is an expected failure. Its control differs only in that
`Withdrawn` is dropped on its way, and shows *refunded*, which confirms the cause. Both check the payer's money first.
