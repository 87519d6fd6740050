# A pin that is never paid for

Bug: new, from the fix for replacement cycling. Fixed in 640.

A relay leaves a pin that costs more than the lock, as the payee would have to pay that. Now it need not. In a flood it offers its claim, and replaces
it by a pin with a cheap parent. When the flood ends, the replaced claim has the better rate, and is mined. The payer has been refunded by then: the
payee gains 200,000 for 25,000 in fees, and the relay loses the payment. It needs a flood from the close to the expiry, and no miner.

`a_payee_gains_nothing_by_a_pin_that_its_own_replaced_claim_undoes` is an expected failure.

No fix was tried in code. Discounting a pin that has a replaced rival fails on paper, as the cheat can make that rival at the last moment.
Letting an offer that is refused as too cheap compete for blocks should end every pin. But then a refused transaction can be mined, and each test
of a buy-out would have to move to a ledger that forgets.
