# Cancelling a claim on a slow link

Bug: K7

**How it showed.** A slow payee woke past the cutoff in mid-claim, and cancelled. Its revocation came 0.6 s after the relay had closed.

**Cause.** With holds in the channel, an update takes a round trip more unless the phone has guessed it. It guessed settlements, and no cancellation.

**Fix.** It guesses that too.

**Test.** `a_slow_payee_with_a_hold_cancels_a_claim_past_its_cutoff_with_no_close`.

**Open.** A dial by TCP and a cancellation take 3.5 round trips, or 4.5 if the relay has yet to get the signature. That is 13.5 s at 3 s, and a wake one block past the cutoff has 12.
At any round trip, a later wake has too little. A signature on a draft that blocks have made void costs the channel too. Rejected on paper:

- *The relay waits while the cancellation is under way.* Its margin is what keeps a cheating payee from forcing a trunk to close.
- *It signs the void draft, and cancels.* The payee then holds a commitment with a lock that nothing upstream pays for.
- *Both skip the state.* That is sound, but takes three live states in channels, towers' records and backups.
