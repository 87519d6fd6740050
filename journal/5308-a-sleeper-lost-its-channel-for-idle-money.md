# A sleeper lost its channel for money that nobody needed

It was known from earlier runs (K48). A payee slept for two hours in a large top-up, and its relay closed the channel.

**Cause.** The relay took stale room back whether or not it had a use for it.

**Fix.** It closes a channel that has been used, or has money, only while it is short.

**Test.** `a_payee_that_sleeps_for_three_hours_in_a_lapsed_top_up`. Four tests of the close now make their relay short first.

**Left.** A short relay still closes. Only a close gets room back from a sleeper, and a stranger could otherwise keep all of it.

**Cost.** The money comes back a penalty window after the shortage begins, and the relay may reject payments until then.
