# Coins for closes with a deadline

Bug: relay-1 6, relay-2 4

In a flood a relay had no coin for its commitment's child, so a payer was refunded and the payee then claimed. Strangers had taken every coin:
with openings that they never funded, or with closes that kept their fee coins for 100 blocks. The reserve for fees was only a number.

- Four coins of 37,500 are cut and kept from every funding. Only a close with a deadline gets them. A coin that the relay has signed into a funding
  is never kept: the suspicion was right that even an abandoned funding can stand in a child's way.
- If those do not do, such a close takes a funding's coin, and then that of the close with least at stake. Closes are looked at in order of stake.
- A close has a coin only while its plan asks for it, and up to four at once. With one, a pinned tiny lock kept the coin from a large one.
- Nothing of this is stored, so a new leader has nothing to reserve again: it lends afresh at its first look. The stored field is unused.

Ordering by deadline was the first idea. A cheat chooses its deadlines for nothing, but to starve a lock by stake it must pin larger ones.

Tests: `unfunded_openings_leave_a_relay_a_coin_to_bump_its_close_with`, `closes_that_have_confirmed_leave_a_relay_a_coin_to_bump_the_next_with`,
`a_new_leader_keeps_fee_coins_that_no_stranger_can_spend`.

It costs about 300 for the cut, and 150,000 of the reserve can no longer be in a funding on its way. An opening whose coin is taken fails, and is made again.
