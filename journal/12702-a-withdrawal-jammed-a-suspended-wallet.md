# A withdrawal jammed a suspended wallet

**Found by** an independent test of a market with passes on.

**How it showed.** A suspended wallet with 16 plain coins withdrew nearly all. The order was taken and never paid, and syncs, other withdrawals and `leave` failed until `close`.

**The cause.** A payout spends up to ten coins, so this one needed a splice. The order counted all coins, but the splice may not raise the balance, and took one fewer. It then left the withdrawal out, and asked for ever to deposit the coins that only the withdrawal had made room for.

**The fix.** The order counts the coins that the splice will take, and is refused at once if they are too few. The refusal names what they have. And `within_limit` gives a withdrawal's room only to a splice that can pay it, so an order that a later suspension overtakes is dropped with a message.

**The test.** `no_withdrawal_jams_a_suspended_wallet_that_has_many_coins` has both cases.
