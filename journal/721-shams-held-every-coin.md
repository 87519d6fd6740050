# Valid shams held every coin

Bug: towers 5, the rest of [573](573-a-pinned-sham.md)

A coin served one transaction a block, whatever its worth. So a group's 192 coins backed about 1,000 claims in a window, and shams could take every turn.

**Fix.** With more cases than free coins, a tower cuts pieces off a coin and lends them in the same block. The cut pays the rate of the offers that spend it.
Lending each offer's change to the next was dropped on paper: whoever replaces a sham's offer would evict all that follow.

At first penalties had pieces too. Their cuts filled small blocks, the pace saw no progress, and mates outbid each other. Now only claims and
late penalties get pieces. Other penalties leave half the coins alone, as sham penalties could hold them all in a rising flood.

**Tests.** `valid_shams_do_not_take_the_coins_from_a_true_claim`, `sham_penalties_leave_coins_for_a_true_claim`.

**Costs.** A slot for each cut. Pieces are never joined again, so a purse that has been through this has more and smaller coins.

**Left.** The limit is now the funds: `shams_that_cost_more_than_the_towers_have…`. A tower cannot tell a sham from a true claim.
