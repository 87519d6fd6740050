# A payee's channel took others' cover

Found by an independent test of the credit between relays, on real processes. Six wallets that had left were paid 20,000 each at a relay that then filled up. Their new channels took 61,198 each, where the cover had kept 3,000, and a worker's 500,000 were refunded.

The same mistake was in a second place. A payee that was restored after a top-up had that room locked in her close, and was topped up again from others' coins.

## The rule

No funding takes what is set aside for another payee. Each payee has a `Place` (`relay/src/parts/mail/places.rs`):

- If she has no channel when her first letter comes, or loses it, its cost is kept from what is free, ahead of new payments. Until then she can take only what is free and the slack.
- Room that counted for her letters and has gone into a close is *lost*. It still counts, so nobody else's coins are asked for, and she gets what comes free first. The same holds if a letter with no coins takes her room.

## Options

- **An opening's cost in every draw** would be exact, as the payer's relay does not know the payee. But a payment of 100 would then tie up 65,000.
- **Keeping it with no bound** lets each wallet that has left tie up 65,000 with one unit. So it is a quarter of the coins at most.

It costs one more read for a mailbox's first letter. A payee whose letter comes when the relay is full already may find no coins for her channel, which the known issues say.

## Three smaller finds of that test

| Find | Cause | Fix |
| --- | --- | --- |
| After the upgrade, one sleeper's payment stopped a relay's new payments | Room that 0.9.0 had counted on counted as lacking | The payees are listed while the letters are added up. A tight relay then counts their room, 2,000 in a block |
| A lapsed purse of 800,000 kept 1,400,000 | The largest purse was one figure that only rose | Each bound note has the size that its purse had with it, and the index has those by class. No sale is larger than its latest note says |
| Forty payments of 50 kept 140,000 | A fee for each payment | A mailbox of 16 letters or more keeps one. Counting every mailbox took a payment past its bound of 60 written rows |

A table of purses would have needed a row for each, in memory. Notes of 0.9.0 have no size, and keep a cap for the largest note, as they did.

Tests: `payees.rs` in `sim/tests/flows/liquidity/covers`, `a_large_purse_that_has_lapsed_keeps_no_cap_beside_small_ones`, and `letters_that_an_earlier_release_saved_against_room_take_no_coins`.
