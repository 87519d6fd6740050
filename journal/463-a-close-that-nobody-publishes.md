# A close that nobody publishes

Bug: relay-1 8

A phone said `Closing` and never published. Nothing ever closed that channel, it counted as no loan, and it waived the lending bound for the next.
One stranger took all of a relay's funds.

A leader now publishes after it has seen a close stay off the chain for 1,800 blocks. That covers trunks, and a commitment that a reorg has dropped.
The height is not stored, so a takeover starts the wait again. A closing channel counts as lent until it has paid the relay. The bound is waived only
for a phone with at most one such close, which is on chain or which the relay is publishing.

Tests: `one_stranger_that_says_closing_gets_no_more_of_the_funds_than_many_strangers`,
`a_retired_relay_closes_a_channel_whose_phone_said_closing_and_never_published`.

While many closes wait out their penalty windows, a relay that is near its bound gives new phones less room.
