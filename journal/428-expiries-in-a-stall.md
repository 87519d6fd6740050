# Expiries in a stall

Bug: K5

After a stall of 50 blocks, an expiry of 40 came out as 89. An awake payer counted blocks by its clock for two minutes before it applied the rule of 1%.
With no stall, an answer that a restart held up added its delay too.

The clock now adds 1% of the life at most. If it has counted more, the phone asks its towers, and counts from their answer.

Only applying the old check always would not do. Age counts from the question, so on a link slower than a block no answer would serve a life under 100 blocks.

Cost: a round trip for an awake payer whose payment is short-lived, and such payments wait while towers are out. On a slow link a life is shorter by the blocks of
the round trip. A relay checks only the offers of a hello, as before.

`a_lock_that_comes_too_late_for_a_slow_payee_costs_it_no_channel` failed with this. It needs the payee's own offer to be under way when the lock comes, and the new
round trip put it after. That offer now has a fixed expiry, which restores the order of events.

Test: `a_stalled_chain_stretches_no_expiry`.
