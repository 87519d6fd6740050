# A payment that fitted a trunk did not follow its payee

It was known from a review of the promises (K58). A payment between two phones of one relay was refunded when its payee moved, if it was over a twentieth of `trunk_balance`.

**Cause.** That is the limit for new payments. A trunk with no other lock carries twice as much.

**Fix.** Such a payment follows. With the default settings that covers all but the last 246 of `max_room`.

**Test.** `a_neighbours_payment_gets_a_ticket_only_if_it_could_follow`.

**Left.** A larger one is still refunded, as no trunk within the operator's limit could carry it.
