# The loss meter

Bug: K3, in part. A phone with no money closed and reopened for ever, at about 900 of its relay's a time. Free splices cost it 700 each.

The relay now stores, by the hour, what its phones' closes took of its reserve, what splices cost beyond their fee, and the opening of each channel that did not last a day.
Past 1/32 of its funds and loans in a day, it takes no new phones, lends no room ahead, and pays for three splices a day of each phone. Any phone also gets at most four unused channels a day, so that one in a loop does not shut out the rest.

Tests: `a_phone_with_no_money_cannot_drain_its_relay_by_closing`, which the rule on unused channels answers, and the module `drains`, whose strangers each have a new key.

**Not as designed.** The design gave free splices only to channels over a day old. A stranger could then have kept every new payee from its first top-up, and an old channel would have had no bound.
It also made one lock for each state. That was not built, as it only thins the cost of the locks' budgets, which the meter counts anyway.

**Guessed wrongly.** Counting each opening at a flat fee missed a tenth, as a payout is just too small to fund the next channel alone. Counting extra inputs at once let a breach's victims trip the meter by moving in.
So each opening's true fee waits in its phone's account.

**Costs and limits.** Three tables, one with a row for each phone. A stranger can trip the meter, and so send new phones elsewhere for a day. Channels that are open by then can each still close once.
What fee coins pay in a flood is not counted, nor is anything on trunks.
