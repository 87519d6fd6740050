# The largest mass stall closed channels that had ended

Bug: in a test, `twenty_thousand_stalled_payees_that_close_at_once`

**How it showed.** It stopped with `NoChannel`, before it had counted anybody's money. 2,000 payees passed. So did the other test of 20,000.

**Cause.** Near its end the test tells each payee to close. A wallet that has seen its close become final has no channel, and rightly says so.
That happens if the closes are spread over several blocks. Sixty payees that wake over 6 s fail in the same way, and a relay takes at least 4 s to greet 20,000.

**Fix.** The test accepts a refusal only from a wallet whose close is on chain. Its workload and its count of the money are as before.

**Test.** `sixty_stalled_payees_that_close_over_several_blocks`.

**Not run.** The 20,000 again, which takes over 20 minutes.
