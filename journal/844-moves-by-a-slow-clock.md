# Moves counted by a slow clock

Bug: a suspicion of wallet-1

A restored wallet whose last relay was dead took the clock's minutes for its count of moves. With a slow clock its record lost to the older one, and it was never paid.

The count now starts from the restore's block, ten to a block, above any that a clock has given.

Cost: of two restores in one block, with the first one's relay dead, either record may hold.

Test: `a_restore_with_a_slow_clock_draws_payments`.
