# A withdrawal over a reorg of one block

Bug: seed 82011966, at 7368a77

A restored wallet counts a close's coin as soon as its scan finds it. Its user ordered a withdrawal, and a reorg of one block took
the coin away until the next. The wallet cancelled the order, "as the chain lacks the wallet's coins". No money was lost. The scan
and the cancellation are as in 0.4.0.

The check would have let this pass on a phone's first handset, where it allows for coins that another copy has spent. It was not widened.

The order now waits up to 30 blocks for a close's coin whose transaction the wallet does not have.

Test: `a_withdrawal_outlasts_a_reorg_of_one_block_under_a_coin_that_a_restore_has_found`.
