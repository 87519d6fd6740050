# A payee that should not move

Found by an independent test of room as cover, on real processes. A full relay saved 700,000 between two of its phones. The payee was restored, got no channel, and moved after 20 s. The payment followed her, and needed a trunk with a cap of 1,400,000, which the relay never had. It was refunded. 0.9.0 did the same.

| Option | |
| --- | --- |
| Keep a cap for the largest payment between a relay's own phones | Such a payment would need three times its amount, and a relay with 10,000,000 would reject what is over 3,000,000 |
| Open her channel from the reserve for fees | It holds two channels, so the third payee moves as before |
| Always wait | A peer's payment that could follow her in 40 s would wait an hour, and could pass its cutoff |
| **Wait if that risks less** | Chosen |

Her close gives the relay a channel's cost back, and her opening is first in line for it. So a relay that must refuse her compares two sums. Moving risks her floats, and its own phones' payments that its trunks could not carry. Waiting risks the payments whose cutoff falls before the payout. If the first is larger, its refusal says so.

The wallet heeds that for two penalty windows after the close, so a lying relay keeps it no longer. It can withdraw its coins meanwhile. An app of 0.9.0 moves as before.

## The relay's own close

The same room was lost when a relay closed a channel over a stale top-up just before that payment's cutoff. The payee woke in time, and was refunded with no fault anywhere. Such a close now waits if half of the top-up's payments would lapse in it. With no such share, one unit an hour would keep any room for good.

Tests: `a_restored_payee_waits_at_a_full_relay_that_could_not_send_her_payment_after_her`, `a_relay_closes_for_no_stale_room_that_a_payment_near_its_cutoff_counts_on`.
