# Following the fee rate only when stuck

**Problem.** Penalties ignore the going rate for their first 32 blocks, but not after that, and not when
towers add their own coins. A test of three towers under a flood at 200 times the usual fee showed one tower
replacing another's penalty at 512 a virtual byte, where 256 would have confirmed.

**Wrong guess.** I blamed the going rate, which our own queue sets, and added the pace rule below. The test still
failed. The cause was the rule against pinning: it divided the cost of replacing a mate's offer by the size of
an offer with no coin, and counted refusals of different outputs as one lingering rival. It now allows for the coin
and follows one output.

**The pace rule stayed,** because a second test fails without it: 50 penalties at one a block bid up their own
fees once their patience ends. A tower now raises the rate that it plans with only if, at the last block's pace, its
penalties would not finish in half the time left, and waits two blocks before it judges a raise. Claims, and
anything within six blocks of its deadline, get the true rate.

The same trace showed all three towers spending their coins on the same cases, so ties are now broken differently on each.

**Limit.** A coin serves one transaction a block. Under a flood past the budget, a group rescues only as many
channels a block as it has coins.
