# A busy payer never left a draining relay

An independent test of the operator's tools found OP11. A friendly close needs a channel with no hold, and a payer that pays at each wake always has one.

Keeping its new payments queued would stop them for a day. So a phone that has just locked a hold at a draining relay asks to leave all the same, and the relay publishes its commitment.
That pays the phone at once, and its held payments go on as after any close. A phone that pays no more still leaves as a friend.

**Cost.** It is a new cause of a close. The relay waits a penalty window for its own share, and those holds end on chain.

Tests: `a_payer_that_always_has_a_payment_under_way_leaves_a_draining_relay`, `a_buyer_at_a_draining_relay_gets_his_ticket`.
