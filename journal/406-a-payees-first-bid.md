# A payee's claim below the going rate

Bug: transactions 3, 4

With no tower behind it, a payee showed its preimages below the going rate, and the relay timed the lock out. In its own commitment the
second stage's fee is fixed. In the relay's it bid only the budget until half the window had gone, and slept.

**Cause.** R4 was judged by blocks alone, and the bids were made for a tower, which stays awake.

**Fix.** `may_reveal` counts the fee (404). A payee that is alone bids the deadline fee at once, from the lock if the budget is short.

**Tests.** `a_payee_does_not_show_its_preimage_in_a_second_stage_that_it_cannot_raise`,
`a_full_second_stage_beats_twice_the_usual_rate_or_is_not_shown`, `a_payee_does_not_show_its_preimage_below_the_going_rate_and_sleep`.

**Cost.** A second stage that cannot pay is not made, so its payments are refunded. To pay them needs a new kind of channel.
A rate that rises after the first bid can still beat a payee that sleeps, or a second stage:
`a_second_stage_outbids_a_flood_that_begins_once_it_is_shown` is an expected failure.
