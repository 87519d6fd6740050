# Two answers that came only on a busy machine

The project's own tests found both, in a run that shared its cores.

**A sync blamed sound towers.** If its time ran out while a [docket](11300-received-waits-for-a-docket.md) was on its way, it said that too few watchtowers answer. It now says so only once two tries have failed.
Test: `a_till_whose_time_runs_out_in_mid_payment_blames_no_server`, which failed in one run of two.

**The daemon dropped the request after a refusal.** It refuses a token before it reads the body. If the body has not come by then, the connection ends, and the answer did not say so. A client that keeps its connections sent its next request there.
A refusal of a request with a body now has `Connection: close`. `a_token_does_only_what_it_may_and_spends_only_its_limits` failed in 2 runs of 36, and `a_refusal_that_comes_before_the_body_says_that_the_connection_ends` stages the race.
