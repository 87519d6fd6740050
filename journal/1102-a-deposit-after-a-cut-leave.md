# A deposit left with a `leave` that was cut short

Found by the tester of the clients, on real processes.

`leave` was killed after its broadcast. Fifteen blocks later `deposit` exited with 0, and had sent the deposit to the leave's address.

**Cause.** It chose what to do by the stored status, and called the leave off only for an open or opening channel. The file still said *leaving* or *closing*.

**Fix.** It always calls the leave off first. It then lets what was already ordered finish, before it looks for coins or asks the faucet. If that cannot finish, it deposits nothing and says so.

**Dropped on paper.** Forgetting an unsigned payout too: it may be what cancels a funding.

**Test.** `a_deposit_after_a_leave_that_was_cut_short_stays`. Its first draft expected three fees where only one is due, as a channel's farewell is free.

**Costs.** A deposit in mid-close waits for the close before it asks the faucet.
