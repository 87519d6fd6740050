# A test that always declined

**How it showed.** `a_payee_has_three_blocks_before_the_end_of_the_window` passed with the fix of 407 undone (760).

**Cause.** Its payee woke past the timeout. Since 621 such a wake asks for a whole fade, which a window of 5 never has. So the payee was silent with either deadline, and the test allowed silence.

**Fix.** The relay publishes three blocks before the timeout, so the window ends after it and the payee wakes before it. The test and its control demand a claim with three blocks left, and none with two.
With 407 undone the payee shows its preimage and loses the lock.
