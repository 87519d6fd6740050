# A burn that the loss meter did not count

Bug: new, in [815](815-the-loss-meter.md) and [701](701-a-dear-second-stage.md)

A stranger with no balance publishes a revoked state, and its second stages. Each burns 12,000 of the relay's, and a dear one up to 48,000.
The relay counted only what its penalties took, so the meter saw none of that.

**Fix.** A second stage's fee in a revoked state counts among the host's chain fees.

**Test.** `a_relay_counts_what_the_second_stage_of_a_revoked_state_burns`.

**Cost.** None.

**Left.** The burn itself. A longer delay on the dear stage would not fit the shortest window, which the stranger can choose.
