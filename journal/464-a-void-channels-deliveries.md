# A void channel's deliveries

Bug: K21, what [361](361-holds-of-a-returned-funding.md) left

A payer that stored a delivery while its channel was void had the record deleted, and the preimage with it. When a reorg brought the funding
back, the relay could not take the hold.

A delivered hold of a void channel now stands for 100 blocks, as all chain facts do (R22). Keeping it for the channel's 60 days would count
against the payer's holds for that long. A funding that returns later still costs the relay the payment.

Test: `a_relay_takes_a_delivered_hold_in_a_void_channel_that_comes_back_after_the_payers_visit`. At first it passed without the fix: its visit
was too short, and no check counts a relay's loss after a deep reorg. It now looks for the relay's spend.
