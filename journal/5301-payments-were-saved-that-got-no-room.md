# Payments were saved that got no room

It was known from earlier runs (K47). Relays saved several payments that together needed more room than they could make, or one for a peer that could not afford it.
Later payments could also use up the cap or the room that a sleeper's payment needed.

**Cause.** Each payment was judged alone, and by its payer's relay only.

**Fix.** See [5300](5300-one-cover-for-all-that-is-saved.md). A payment over `max_room` is now rejected too, where it was saved and then refunded (K58).

**Tests.** `payments_that_together_need_more_room`, `no_payment_is_saved_that_its_payees_relay_cannot_afford`, and `flows/liquidity/covers.rs`.
`a_saved_payment_over_its_relays_most_room_is_delivered` gave way to `no_payment_is_saved_that_is_over_the_most_room`.
