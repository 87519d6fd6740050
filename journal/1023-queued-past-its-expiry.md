# Queued past its expiry

Bug: P12 and P1 in parts `probes` and `day` of the promise check, seeds 1 and 2

**P12.** A payer closed with a hold that was signed and not saved. The published state had it, so the relay saved the payment, and refunded it at its cutoff. The wallet showed `queued` until the money was back.
No message says *saved* of a channel that has ended, but a refund's outcome proves it. The wallet now shows `saved` when it hears that.

Its balance also had the payment in both `sending` and `closing`, as that went by the state before. It now goes by the published state, if that has less.

Test: `a_payment_that_its_channels_close_has_saved_is_not_queued_past_its_expiry`. It costs nothing.

Left: `queued` until the relay has decided, and until the money is back if the relay never saved it. `rejected` cannot come sooner, as the hold stands on chain, and a relay that got the preimage could take it.

**P1: traced, and not fixed.** Two payers of seed 2 were followed. Their relays published at blocks 74 and 79, under a window of 60. A hold comes back two windows later, and their first wake after that was at block 230.
That is K12, and needs another transaction.
