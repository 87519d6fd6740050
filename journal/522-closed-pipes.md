# Pipes that were hung up on froze a relay

Bug: transport 3

After a close, input was not paced, each empty record was a turn that never yielded, and a pipe that was always ready hid the deadline.

**Fix.** Input is paced while closing, each turn spends the task's budget, and each turn of a close checks its deadline.

**Test.** `pipes_that_were_closed_cannot_keep_the_thread_from_other_tasks`. It timed the longest pause, which a busy machine would fail. It now counts
the bytes that are read, and waits for every pipe to end.
