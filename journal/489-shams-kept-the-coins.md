# Claims that could never confirm kept a tower's coins

Bug: towers 5

A sham record with 1,010 preimages in one lock gave a claim that no script can run. Its case took a coin and never ended.
A record with more hashes or locks than a phone signs is now refused. Beyond that, a coin comes back whenever the chain refuses the offer that it was first
put in, for any reason, and a case that went without is offered again in the same block. A case with an invalid offer ranks last.

That placed more coins at once, and `past_the_budget_towers_add_their_own_coins_and_do_not_outbid_each_other` failed: the towers' own offers filled a block,
the going rate became their 303 for a bid of 256, and they raised to 512. An offer with a coin pays for a change output that it lacks. The pace now allows a fifth over a power of two, where it allowed a ninth.

Tests: `rules/coins.rs`. Left: a coin whose offer was once taken stays with that output until it is spent.
