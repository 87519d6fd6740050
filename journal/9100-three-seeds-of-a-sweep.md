# Three seeds of a sweep

Three of the 20,000 seeds from 1099990000 failed on 9e56e245, and were taken for faults of the checker. None loses money, and each payment has its one outcome. One was the wallet's fault.

**1099993025, R4.** A relay closed on a payee in mid-claim while no tower ran. When the towers came back, the phone sent them the claim record for the published state, without the penalty record that it still owed.
The checker excused that as long as the commitment stood. A reorg undid the commitment while the phone was dialling, so the excuse was gone when the record arrived.

The reorg is also why the penalty record matters: the relay could then publish the state before, and the towers could not punish it. Towers already store penalty records whatever the chain says.
So the phone now sends what it owes with every claim record, and the checker excuses only a state that the relay has never revoked. `a_claim_record_that_follows_a_close_brings_the_owed_penalty_records` fails without the fix.

**1099993594 and 1100000488, a deadline.** A payee lost coverage before it had signed its draft. Both relays then restarted whole while most towers were down, and waited for their witnesses until after the expiry (R24).
The payee's relay could not give the trunk lock back, so the payer's relay refunded in doubt, at the expiry. That is the promised outcome, on time.

The checker asks each doubt for a cause. It knew this one only if the payee had stored a claim lock. Now a claim that was never signed has a cause too, by a narrower rule: the payee's relay was down or waiting in *every* block from the draft's deadline to the expiry.
Counting each wait for witnesses as an outage would have been shorter, but would also excuse late refunds and late deliveries.
`a_payment_whose_claim_was_never_signed_is_refunded_on_time_while_witnesses_are_awaited` scripts the case.

1100000488 also closes a trunk after that wait. That is the known close of journal 8044, and stays.
