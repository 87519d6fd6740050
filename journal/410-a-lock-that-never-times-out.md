# A lock that never times out kept a close open

Bug: wallet-1 9

A relay had the phone sign a lock of 1 that timed out at `MAX_HEIGHT`, and published it. The wallet had all its money, and its close never ended.

**Cause.** The resolver waited for whatever timeout the lock had.

**Fix.** A phone waits for a lock that it does not open for 30 days and a penalty window at most. It does not judge the timeout when it
signs: it may have no height then, and an honest proposal that it refuses stops the channel.

**Test.** `a_lock_that_never_times_out_does_not_keep_a_close_from_ending`.

**Cost.** A cheat can still keep a close open for that long.
