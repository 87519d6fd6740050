# A close that was counted beside its next channel

Bug: P16 in part `wallets` of the promise check, seed 2

**How it showed.** A history had a *reversed* and a *corrected* line of 19,023,330, which cancelled out. The balance, too, was double during the reorg and for a block after it.

**Wrong guess.** That it came from 907 or 981, and took a `leave`. The wallet had closed, and a splice had taken the payout in. A reorg then undid the sweep and the splice for a while.

**Cause.** A close's report lists only final payouts, so it dropped that one, and the balance showed it as `closing` again. The next channel still counted it.
The books took the rise for the reorg's. The fall came when the sweep was final, after the reorg had ended.

**Fix.** A payout stays paid, with its fee, while the wallet counts it as a coin or has spent it, unless its transaction or that spend is void.

**Test.** `a_close_that_a_reorg_undoes_for_a_while_is_not_counted_beside_the_next_channel`. A scripted sweep of closes and reorgs had the pair in 57 of 588 worlds. A smaller one, with refunded holds too, has none after the fix.
The record of seed 48163 was not kept, so that case was not traced.

**Cost.** None. Lines that are already wrong stay so.
