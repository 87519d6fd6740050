# A run took a lost phone's close for a trunk's

Found by CI on a busy machine, in `a_lost_phone_gets_back_all_but_its_outbox_…`. Losing the phone again after 0.9 s, not 3 s, showed it on an idle one.

A run learnt of a phone's new channel when its wallet reported it open. A phone that was lost between signing the funding and seeing it final
never did. Its relay closed that channel, as it should, and the history called it a trunk. No money was at risk.

A run now notes the funding that a wallet has signed when it takes the wallet away.

The test raced too: it counted on the channel being open after 3 s, and a script cannot wait for that. If the history shows that it was not,
the test now checks all but the counts of closes and openings, and plays the script again with a later loss. It passes only with those counts.

Cost: none.

Test: `the_close_of_a_channel_that_its_lost_phone_never_saw_open`.
