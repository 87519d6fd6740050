# Withdrawals and reorgs

**Problem.** A withdrawal with no channel waited until a new deposit was 100 blocks deep (565). Meanwhile no `sync` finished. The wait was there so that a withdrawal which had been
shown as *cancelled* could not confirm later. Since then a signed withdrawal whose coins have gone ends as *elsewhere*, which is true whether they return or not.

**Decision.** It now waits until the deposit is final, like everything else. That deletes an obstacle and a flag. After a deep reorg the user sees *elsewhere*, where it saw *cancelled*.
A command to call the wait off was the other option. It would leave the 100 blocks, and add a command.

`a_withdrawal_that_waits_for_a_new_deposit_says_so` and `a_withdrawal_from_a_new_deposit_waits_across_restarts` went with the wait, and so did one assertion of `waits_for_its_undone_deposit`.
`is_signed_once_that_is_final_and_then_never_cancelled` and `is_paid_once_however_often_the_wallet_restarts`, which now spends a new deposit, guard the promises.

**A signed withdrawal that a close overtakes** was shown as *cancelled* once that close was final, and a deep reorg could then pay it. The wallet now keeps the splice until the close is 100 blocks deep.
If the splice wins meanwhile, it takes the path of any splice that outruns a close. The price is that such a wallet opens its next channel 100 blocks later. An unsigned withdrawal is cancelled at once, as before.

Paying it again from the close's payout was the other design, and was not built. After the phone's own close that payout takes a penalty window, and the wallet would have to keep those coins out of its next channel.

`a_splice_that_outran_its_breach` needed a wallet that moves on at once, so its splice is now a deposit's.
