# A cancel was confirmed before towers had it

**Found by** a review of journal 6600. A daemon answered a cancel at once, up to 4 s before its page left. If it was lost then, the restored one paid that key. `cancel` said nothing when it reached no towers.

**Fix.** The daemon waits for the page. `cancel` says when only this phone knows.

**What is left.** With no towers in reach, a restore reads the same whether the order was cancelled or never given, and must pay the second.
Failing such a cancel was rejected: 0.7.0 promises that an unsent payment is cancelled with no coverage, and the payment itself is never sent.

**Tests.** `restoring::cancels`, in which `a_restore_knows_a_cancel_that_reached_no_towers` is expected to fail.
