# A rival that no block takes pinned a spend with no flood

Bug: chain 5 (the rest of its kind)

A rival, or its parent, spent from 2,000 made-up commitments, and so needed a whole block. One small transaction in each block kept it waiting,
and its fee, which was never paid, refused the honest spend. Children of such a parent could also fill the mempool.

**Fix.** What takes over 101 slots with its ancestors, more than any plain family, adds nothing to a replacement's price, and goes first from a full
mempool. It still competes for blocks. Refusing only what fits no block was no use: these fit an empty one.

**Tests.** `pins::` in the chain's tests.

**Left.** Such rivals replace each other for nothing, so a cheat can use up a block's replacements, 300 MiB by default. If it is done before the honest
offer in every block, the spend stays out. `a_cheat_that_uses_up_each_blocks_replacements_pins_nothing` is an expected failure.
