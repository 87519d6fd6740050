# Buying out a pin

Bug: relay-1 7

In a flood a payee left its claim in the mempool under a large, cheap child, for 17,000. The relay's timeout bid by rate alone and never got in.
The payer was refunded, and the claim confirmed after the flood. A trunk lock, and a commitment, could be pinned in the same way.

The relay now hears what the mempool asks for a replacement. If the rival is still there a block later it pays that, out of the lock or with a child.
The limit is all that is at stake, and not a part as the report proposed: with half, a pin of just over half would still win its maker the rest.
Raising bids blindly with time was simpler, but a relay that came back late would have burnt locks that nobody contested. A close's own packages
are not rivals, or a trunk's locks would outbid their own group.

Tests: `a_small_pin_does_not_keep_a_relays_timeout_out_until_the_payer_is_refunded`, `a_relay_buys_a_pin_out_with_a_coin_of_an_unfunded_opening`,
`a_pin_on_a_commitment_does_not_keep_a_relay_from_closing_in_time`, `a_relay_buys_a_pin_on_a_trunk_lock_out_before_the_expiry`.

In a flood a cheat can so make a relay burn up to a lock's value, and gains nothing. A child pools up to 32 coins:
with one, a pin between the largest coin and the lock still won (`a_relay_buys_a_pin_out_that_is_dearer_than_any_of_its_coins`).

The first version took all of a commitment's locks for its stake. A peer could have raised that with locks of its own, and so drained the relay for
nothing. Only the locks that the relay would take count (`a_commitment_is_worth_only_the_locks_that_its_publisher_would_take`).
On real processes: `a_relay_buys_out_the_pins_of_payees_that_sit_on_their_claims_through_a_flood`.
