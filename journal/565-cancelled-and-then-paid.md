# Cancelled, and then paid

Bug: K19's second half, and a suspicion of wallet-1

**A deposit that returns.** A wallet with no channel signed a withdrawal from a deposit, a reorg kept that out for 100 blocks, and the wallet showed `cancelled`.
Its sender could still bring it back, and the withdrawal with it. No transaction of the wallet's can call that off, as the coin is not there to spend.

Such a withdrawal now spends a coin that others made only once it is 100 blocks deep, and waits for that if the other coins are too few. Payouts of closes
and the wallet's own change do not wait, as it offers those transactions again by itself. `leave` is never cancelled, and does not wait either.

**A close beside it.** A withdrawal from coins and a funding can spend different coins, and both stand. A close of the new channel dropped the withdrawal, which was shown as
`cancelled` and then confirmed. A close now drops only a withdrawal that is not signed.

Cost: up to 100 blocks, for a withdrawal with no channel from a new deposit. Two tests had to follow that. One now buries its coins first. The other waits 100 blocks for its
returned deposit, and checks that nothing is paid before.

Left, by reading: a deposit that has gone into the wallet's own transaction, such as a channel that has closed, counts as the wallet's. A reorg would have to undo all of those, and the
deposit return after they are given up. A withdrawal that 0.4.0 has signed keeps its old limit.

Tests: `a_cancelled_withdrawal_is_not_paid_when_its_deposit_returns_at_last`, `a_signed_withdrawal_is_not_cancelled_by_the_close_of_a_channel_that_has_opened_beside_it`.
