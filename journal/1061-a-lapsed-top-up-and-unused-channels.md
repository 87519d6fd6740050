# A lapsed top-up, and a fifth unused channel

From the list of known bugs (808, 816, 980, 984).

**A payee lost its channel a minute after a top-up,** if it fell asleep in it and the letter then lapsed, while such room was over a quarter of the relay's money.
The early close is meant for strangers, and went by "no update since the splice", which is true of any payee that sleeps there.

It now takes an empty channel too. A phone with a balance has the two hours that every other top-up has, and gives the room back by a splice if it wakes in them.
A stranger gains nothing new: one update, or a letter that lasts, already gave it those two hours.

**A user that had closed four unused channels got no other that day.** The limit keeps one phone in a loop from using up the loss bound of all. The fifth channel now comes
a minute after the first close, and each further close doubles that. A first version refused only past half of the bound. One phone then cost 18,199 in
`a_phone_with_no_money_cannot_drain_its_relay_by_closing`, which failed.

**Tests.** `does_not_cost_an_honest_payee_its_channel`, `a_payee_whose_payment_has_expired` and `closes_unused_channels_still_gets_another` were expected failures.
`one_phone_that_closes_in_a_loop` holds the new limit. Two tests used the early close of a funded channel to set their scene, and now wait the two hours:
`whose_channel_its_relay_took_back` and `a_top_up_that_was_taken_back`.

**Cost.** Room that an honest payee will not use is lent for two hours longer. One phone in a loop gets 15 channels a day, not 4.

**Open.** Only a close gets room back from a phone that sleeps on (`sleeps_for_three_hours_in_a_lapsed_top_up`). An empty channel is still closed early.
