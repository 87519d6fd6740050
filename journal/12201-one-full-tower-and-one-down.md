# One full tower and one down kept payments pending

**Found by** an independent test of dockets, which brought it.

**The cause.** Dockets have no grant, and the wallet turned to its diary only once so many towers said `Full` that no quorum was left. Two good answers, one `Full` and one silence were neither.

**The fix.** It also turns once a try has failed and any tower has said `Full`. One `Full` alone does not do it, as one tower could then cost every payee a round trip.

**Test.** `a_payment_is_received_though_one_tower_has_no_room_for_dockets_and_another_is_down`.
