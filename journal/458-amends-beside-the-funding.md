# Amends beside the funding

Bug: relay-2 9

A rival of an undone funding was in one block, and a reorg of that block brought the funding back. The payee was paid by the close and by amends.
The relay gave a transaction up at the first sight of a rival, and offered amends until they confirmed.

The trial fix only delayed the amends. That left the channel closed, and after a void splice its revoked state published, on a rival that was not
final. Now nothing is given up until its rival is final, which is read from the recent transactions after each block. Amends are not offered while
the funding is back. Those that a mempool already has cannot be called back: after a second deep reorg that stays the relay's loss (R22).

The suspicion about their fee was right: 700 is under the least rate for more than 10 coins. A payout now pays for its size.

Tests: `a_payee_gets_its_gain_once_if_its_funding_is_back_in_the_next_block`, `amends_that_a_reorg_has_undone_are_not_offered_beside_the_funding`,
`a_payout_of_any_number_of_coins_pays_the_least_rate`. The first relied on the relay closing the channel, which now stays open, so it retires the
relay to get its close. Amends come one block later.

It was suspected that a restored wallet misses amends that come later. With them delayed by 1 to 100 blocks, the simulator's drain ended between
their block and the wallet's next look at the chain, and one more wake found the coin. The wallet is unchanged.
