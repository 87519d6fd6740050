# A pin that several locks share

Bug: relay-1 7, what [462](462-buying-out-a-pin.md) left

In a flood two payees put one child of 250,000 on both their commitments. Each had 212,000 at stake, so the relay bought neither out. They took 400,000
after their payer's refund.

The mempool does not say which pins are one. So the relay adds up the stakes of all outputs that are kept out at this tip and cannot pay by themselves, over
every channel and trunk. Once a block, the one whose pin is cheapest for its stake may buy it out with those, and the others are offered again at once.
A stake goes into such buy-outs only once. Otherwise N locks with a pin each could be made to burn their whole value N times, for nothing.

Tests, on a ledger that mines only from its mempool: `a_relay_buys_out_a_shared_pin_that_is_dearer_than_either_lock`, `a_relay_buys_each_shared_pin_on_claims_out_once`,
`pins_that_only_seem_shared_burn_no_more_than_their_locks`, `a_relay_leaves_a_shared_pin_that_is_dearer_than_all_its_locks`. The second first allowed a flat 40,000 for ordinary
fees. Four closes in a flood took 41,673, and it now allows one budget for each lock. The third at first passed even if stakes were spent again and again; it needed a price between its two.

It costs nothing stored. A takeover forgets what was spent. A lock whose stake has gone into another's buy-out still buys its own pin out, so a cheat can burn it once more.

**It does not end the kind** on such a ledger. A pin that is bought out costs its maker nothing. So any bound on what the relay burns can be used up, and the next pin stands:

- A decoy uses the stakes up (`a_decoy_does_not_use_up_the_stakes_behind_a_shared_pin`). Payees at two relays can share a pin too.
- A pin on the commitment and then one on the lock still burn 350,175 for 200,000 (`pins_on_a_commitment_and_then_on_its_lock_cost_no_more_than_the_lock`). One limit for both
  was not built: the relay would burn the first pin and then lose the lock to a cheap second, which is more, and pays the cheat. A child on the relay's own output of the
  rival would need no buy-out, but the relay cannot rebuild a revoked commitment, and so cannot sign for it.

Towers have the same hole there. They bid up to 1,024 times the usual fee for each penalty, whatever else the pin holds back
(`on_a_ledger_that_forgets_towers_buy_out_a_pin_that_two_penalties_share`). No fix was tried.

Only a pin that does not matter ends it, and [640](640-refused-offers-compete.md) does that on this chain: `where_refused_offers_compete_no_pin_wins_or_is_paid_for`,
`a_pin_that_two_penalties_share_keeps_neither_out`.
