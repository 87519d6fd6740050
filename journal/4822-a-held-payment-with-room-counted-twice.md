# A held payment with room counted twice

An independent test of the plan (4800) found it. A relay with 3 million in coins rejected a payment of 30,000.

**Cause.** The check of 4808 counted a held payment of 4 million whose payee already had the room.

**Fix.** That check is undone, as the relay keeps no sum of the room that payees lack. So the bug of 4808 is open again.

**Test.** `a_held_payment_whose_payee_has_room_gets_no_other_rejected`.
