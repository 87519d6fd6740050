# Lost attempts held up the next splice

**Found** by the simulator, with seed 241001304 (K56). After a splice had confirmed, the next was refused for 75 blocks.

**Cause.** The limit of 32 attempts counted those that had lost for good. They are kept for 100 blocks, against reorgs.

**Fix.** It counts only attempts that can still confirm. Each further 32 need a final transaction, which bounds them.

**Test.** `attempts_that_have_lost_to_a_splice_do_not_hold_up_the_next`.
