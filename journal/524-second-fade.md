# A second short fade ended a connection

Bug: transport 7

The dial of a pipe was polled only while a pipe was wanted. The kernel connected all the same, the server reset the silent socket,
and the next stall read that old error as fatal.

**Fix.** A dial that has begun is seen through. That costs a pipe that may not be needed.

**Test.** `a_connection_outlasts_two_short_fades_that_are_far_apart`.
