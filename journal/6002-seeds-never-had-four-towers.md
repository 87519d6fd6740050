# Random seeds never had groups of four

**Found by** a review of journal 5700. `deploy` makes groups of four, but every random run of the simulator had groups of three, and no cheat stopped a tower.

**Fix.** Seeds in an odd billion have groups of four. There a cheating relay with a colluder also stops an honest tower, at or soon after a reveal, for a whole cutoff.
Other seeds keep their course, so the pinned ones still reach their cases.

**Test.** `seeds_with_groups_of_four_pass`.
