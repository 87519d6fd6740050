# A phone that moved after it had a pipe heard nothing more

Bug: transport 8

While the new address was unproven the server sent by the pipe, which had died with the old address, and did not keep those bytes.

**Fix.** A connection that has a pipe ends when the phone leaves the IP address that it last proved, and the phone is told. That costs a redial.
Comparing with the current proof only, as first tried, would miss a phone whose port had changed just before.

**Test.** `a_phone_that_moves_after_it_has_had_a_pipe_is_answered_or_told`.
