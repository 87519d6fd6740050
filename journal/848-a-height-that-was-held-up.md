# A height that was held up

Bug: the rest of K5

A towers' answer that took 10 s shortened a payment's life by as much, as the clock cannot tell a slow answer from a stalled chain.

While a short-lived payment waits for an overdue answer, the phone now asks the chain too, for 15 s at most. The life counts from the chain's tip,
between the towers' height and what the clock makes of it. No offer waits for the chain.

Cost: those questions. A phone that cannot reach the chain is as before.

Test: `a_height_that_is_held_up`.
