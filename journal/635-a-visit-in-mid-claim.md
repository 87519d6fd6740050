# A visit in mid-claim

Bug: seed 1000000910095, at c3ed504

A wallet that has called all its towers in vain visits another relay for a newer directory. It held that back for a claim's record,
but not for a claim lock that stood and had no record yet. On a 3 s link the visit outlasted the lock's deadline, and the relay
closed the channel. A print in that branch showed it. The code is as in 0.4.0.

The visit now waits until no claim lock stands. So a phone whose groups have all been retired hears of it a little later.

Test: `a_payee_that_reaches_no_tower_does_not_leave_its_relay_in_mid_claim`.
