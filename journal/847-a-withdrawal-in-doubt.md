# A withdrawal in doubt

Bug: the rest of K19

A signed withdrawal from a close's payout was shown as *cancelled* when a reorg kept its coin out for 100 blocks, and was paid when that came back.
With other coins, the wallet would have signed a second.

If the coin is given up with no rival in a block, the withdrawal now ends as *elsewhere*, and the wallet says why. Making all payouts wait 100 blocks was rejected,
as the relay's coins in a funding can vanish too, and every withdrawal after a close would wait.

A withdrawal that waits for a new deposit to be buried now gives that as the reason of an unfinished command or sync. It still cannot be called off.

Cost: the user must look at the address before ordering it anew.

Tests: `a_cancelled_withdrawal_from_a_payout`, `a_withdrawal_that_waits_for_a_new_deposit_says_so`.
