# A few receipts on a slow link

Bug: the simulator, seed 1000002000030 at b32999a; see [808](808-slow-seeds-at-full-strictness.md)

**How it showed.** Two delivered payments were never *received*. The wallet had the money.

**Wrong guess.** That a second phone had acknowledged their verdicts. The last restored wallet did, after it had ended them as *elsewhere*.

**Cause.** On a slow link the phone renewed no receipt in an update with a claim. It signed such a state while the two were pending, and was lost. Nothing proved that this state had not handed them back.

**Fix.** It now renews them there too, if there are at most ten.

**Tests.** `a_few_payments_that_a_slow_link_left_pending…`. `a_backlog_that_a_slow_link_left_pending…` is an expected failure: renewing all makes a backlog late, and one receipt for all is a change of format.

**Cost.** Up to 420 bytes in such an update, or 0.4 s at 8 kbit/s. None for a wake with one claim and nothing pending.
