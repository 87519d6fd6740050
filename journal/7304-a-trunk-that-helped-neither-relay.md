# A trunk that helped neither relay

Found while scripting seeds 1850002597 and 850006177. With no fault, two tight relays opened and retired a useless trunk every two blocks, and three saved payments were not delivered in 200 s.

**Cause.** Both had a payee waiting, and their first bids crossed. One lowered the other's cap, and that one lowered it again, to what it had free. The first took this for insisting, and agreed.

**Fix.** If a relay can neither use nor grant a lowered cap, it insists on the cap that its payment needs. A first try changed the answer to a counter instead, and did nothing.

Test: `a_trunk_that_helps_neither`. **Left:** tight relays still take over 30 s for a backlog, as `three_tight_relays_pay_a_backlog` shows.
