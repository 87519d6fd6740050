# A fade at the shortest window

Bug: wallet-2 1, what 404 left

A payee revealed behind the gate, got no quorum, and slept. Its relay published after the timeout, as the payee woke. With a window of 5 the
claim had no time for a fade, and only showed its preimage.

**Cause.** The phone claimed anyway, in case a tower had read the record for the relay.

**Fix.** A relay with the preimage could have taken the lock while the payee slept through its timeout. So in a wake that begins past
the timeout, silence gives a cheat nothing new, and the claim needs a whole fade. The relay can no longer choose the moment.

**Test.** `a_claim_with_the_shortest_window_outlasts_a_fade_or_is_not_made`, unmarked.

**Cost.** Such a lock with under 13 blocks left times out, and its payments are refunded, unless the relay shows the preimages.

**Left.** A payee that wakes in the last 13 blocks before the timeout loses to a fade if it claims, and to a colluding tower if it does not.
It claims. `a_claim_just_before_its_timeout_outlasts_a_fade_or_is_not_made` is an expected failure. Only a longer shortest window ends that.
