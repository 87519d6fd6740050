# A repeated leave sent a deposit that was to stay

A test of the handover's fixes repeated a `leave` after the wallet had said that a new coin of 300,000 would stay. The coin went to the leave's address.
Each `leave` emptied the list of held-back deposits. One to the address of the leave in force now keeps it.
The test is `a_deposit_that_is_held_back_from_a_leave_stays_after_a_handover`.
