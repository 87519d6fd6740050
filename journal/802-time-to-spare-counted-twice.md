# Time to spare, counted twice

Bug: K7

**How it showed.** In a slow seed, a payee's reveal was lost with a leader. It closed after 10 s, and the settlement came 0.2 s later.

**Cause.** The longer wait of 798 asked for the whole wait to be spare from the present height, so a claim lost it as time went on. It was all or nothing, and went by the lower height.

**Fix.** From the higher height at the reveal, the wait grows by as many blocks as the reveal could have come later, less four round trips (803).

**Test.** `a_slow_payee_keeps_its_channel_when_its_reveal_near_the_cutoff_is_lost_with_a_leader`, and that of 801 for the money.

**What failed.** Without those round trips, a payee that revealed 8 blocks before its deadline kept its channel. But with its towers dead, it then could not claim on chain. So that one still closes.
