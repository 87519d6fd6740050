# A flood that begins once a second stage is shown

Bug: transactions 3, 4, what 406 left. Not fixed.

The payee's own commitment is on chain, no tower has the claim record, and a flood outbids the stage's fixed fee until the timeout.

| Way | Why it fails |
| --- | --- |
| Never show a second stage. Tried. | The test passes, and four others fail. In `a_payee_closes_over_a_long_claim_whose_record_came_too_late` a relay and one tower take the payment with no flood. A payee that closes in mid-claim is not paid. |
| Raise it from the payout. By reading. | In its own commitment the phone's balance and the stage's output both wait a penalty window. |
| Raise it from a coin. By reading. | The resolver can, but a wallet deposits every coin that is worth it, and so has none. |
| Hand it to towers, which have coins. By reading. | They discard a claim record once the funding is spent. |

The last needs no change of script, and is the way to try next. It changes what towers store (R13).

**Test.** `a_second_stage_outbids_a_flood_that_begins_once_it_is_shown` stays an expected failure.
