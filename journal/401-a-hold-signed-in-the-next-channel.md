# A hold that was signed again in the next channel

Bug: wallet-1 2

A relay withheld *saved*, delivered the payment and published the channel. It then added the same hold in the next channel, and took
both. One payment of 200,000 cost 400,402. An old backup did the same after a restore.

**Cause.** The wallet kept a payment by its hash, and did not ask whose line it was when it signed.

**Fix.** `may_sign` takes a hold only for a payment of this line that no state has had.

**Tests.** `a_hold_that_stands_in_a_closed_channel_is_not_signed_again_in_the_next`,
`a_restored_wallet_does_not_pay_again_what_the_lost_one_had_paid`.

**Cost.** None.
