# A rolling restart stopped a serving relay

- **Found.** By an independent test of the operator's tools (test-ops-2). With the name server down, restarted followers had no chain, yet counted as back.
- **Cause.** A follower reported only its store's height, which comes from its leader.
- **Fix.** Each replica reports whether the chain answers it. A follower without it is a problem, which ends a rolling restart, and is no slack.
- **Test.** `a_follower_that_cannot_reach_the_chain_ends_a_rolling_restart`.
