# A repeated `leave` never read its close

Found by the tester of the clients, on real processes.

After `close` and `leave`, every later `leave` exited with 1 at once, long after the window. Only a `sync` got the money out.

**Cause.** The command stopped once its errands were done, and those run before any answer of the chain is handled.

**Fix.** A wallet has sent all only once it has read the chain.

**Test.** `a_leave_that_is_only_repeated_sends_what_a_close_pays_out`. Its first draft mined less than the window, and so failed with the fix too.

**Costs.** Such a `leave` waits for the chain's answers.
