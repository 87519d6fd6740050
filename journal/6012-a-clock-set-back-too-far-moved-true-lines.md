# A clock that was set back too far moved true lines

**Found by** an independent test of journal 6009 (c3-last-1). A fast clock was set to yesterday, which passed for right, and today's true lines moved there for good.

**Fix.** No line moves to before the latest time that the true clock has shown. **Test.** `a_fast_clock_that_is_set_back_too_far_moves_no_true_line`.
