# Unused top-ups are taken back

Bug: relay-1 9. Strangers took top-ups for made-up or refunded letters, and slept. A bound on giving them stalled honest payees ([647](647-the-bound-on-top-ups-is-undone.md)).

No top-up is refused now either. The relay stores what waited for each, until that is claimed. The room is *stale* once half of those letters have gone, or after two hours.
While stale room is over a quarter of the funds, the relay closes the channels with most. The phone loses nothing, and gets another channel when it wakes.

Tests: `a_made_up_letter_does_not`, `made_up_letters_for_many` and `do_not_use_up_the_funds`, unchanged; `a_made_up_letter_that_lasts_for_weeks`; and for honest payees `sleeps_an_hour_in_a_large_top_up` and `whose_unused_top_up_was_taken_back`.

Shortage was not made the trigger: the funds come back only after a penalty window, which is too late for the payee that shows the shortage.

A first version kept the time of a phone's earliest unclaimed top-up, and so closed an honest payee's channel in the middle of its next (`a_top_up_that_lapsed_long_ago`).

It costs a table, and a write for each claim of a phone that is in it. An honest payee that sleeps for two hours in a large top-up can lose its channel.

**Open.** A made-up letter that lasts keeps the funds for two hours and a penalty window, and the next stranger can do the same (`a_made_up_letter_that_lasts_does_not_keep`).
Only a lock upstream before the top-up would prove a letter, and that would keep trunks waiting for splices. Room that was used and paid back looks like any honest phone's, and stays.
