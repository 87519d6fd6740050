# A poor relay waited for nothing

It was known from [4800](4800-one-plan-for-a-relays-money.md) and [4820](4820-two-peers-took-each-others-trunk.md). A poor relay's backlog took over 30 s, and so did the second of two peers' payments.

**Causes and fixes.** They were not measured apart.

| the relay waited | now |
| --- | --- |
| For the next block, after a payment, a cap or a top-up was refused | It plans at once |
| A quarter of a block to settle a lock, and 500 ms to release the next | On a trunk that has lately refused one, it does both at once |
| For several top-ups, each with half of its coins | One takes all that the cover allows |
| For the payee, before it gathered coins for room | Room for its own phones' payments is due |
| Five blocks for a young trunk, though that had carried its payment | A used one can go |
| Three blocks for a retired trunk that had become drained or idle | It looks again at each block, and tells the peer if a payee waits |

**Tests.** `a_backlog_of_most_of_both_relays_worth_is_paid_in_time` and `two_peers_whose_caps_do_not_fit_together`. The first replaces its twin, which allowed 60 s.

**Cost.** Up to two more plans in a block for each peer that waits, and more updates on a crowded trunk.
