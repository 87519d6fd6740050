# A relay that starts afresh serves nobody without a witness

Bug: K20, the relay's half

**How it showed.** With old disks and every tower and peer silent, a relay served after 3 s. It refunded payments that it had delivered.

**Cause.** Silence only delayed a start.

**Fix.** It waits until a witness answers, and then a second for the others. It serves at once if the directory lists none. A failover waits too, if an older
release had served with no answer. Blocks are still read, so penalties go on.

**Tests.** `a_relay_that_nobody_answers_serves_nobody_until_one_does`, `a_relay_that_nobody_answers_punishes_a_breach`.

**Cost.** A relay that restarts whole while cut off from all its witnesses is out until one is back.

**Left.** A witness that has lost its own disk, or lies, counts as an answer. The simulator's cause for a refund in doubt (b972906) stays: such a relay still
cannot close over a stalled claim.
