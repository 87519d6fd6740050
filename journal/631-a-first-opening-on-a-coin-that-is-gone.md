# A first opening on a coin that is gone

Bug: seed 81001178, at 1171009

A phone's first funding was stuck, so it cancelled it, and went to another relay with the cancellation's coin. A reorg of 45 blocks
then confirmed the first funding instead. The wallet closed that channel and was paid. But its `Opening` still named the coin that
was gone. It signed a funding with it, and offered that and its cancellation for ever. It had its money on chain, and no channel.

The recheck of R22 drops missing coins from the wallet's own list, and did not look at an opening's. That code is as in 0.4.0.

An opening is now dropped once the transaction that made one of its coins is void, and the wallet opens with what it has, as after
any close. An opening on a *deposit* that a reorg has taken for good still waits for it: the wallet cannot know that it will not return.

Test: `a_first_opening_goes_on_after_a_reorg_has_undone_the_cancellation_of_its_funding`. No format changes.
