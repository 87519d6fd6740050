# Bids follow the price that was paid

**Problem.** The chain's fee rate was the higher of the last block's price and a quote from the mempool. A cheat could fill the mempool and withdraw it all
unpaid, so for about 60,000 a block it made nodes bid up to 1,024 times the usual fee (642). For the same reason a payee could not be told to hold back a bid that cannot win (7303).
In seed 1042933478 a payee paid its whole claim of 120,991 for a child that confirmed only after the flood.

**Decision.** The rate is the last block's price, and the mempool's quote is deleted. A phone adds a child only if that lifts its claim to this price.

| Option | Result |
| --- | --- |
| Keep the quote for putting optional work off | Not built. It needs a second number in the chain's answers, and a feigned flood could still stop every top-up |
| The last price as it was | A block that was exactly full had the usual price, as nothing was left out. A relay then spliced into a flood, and a payer waited. A full block now has the price of its cheapest transaction |
| The relay reads the rate as before | It used the rate that it had read one block earlier, and so was two blocks late. In `where_refused_offers_compete` its first bid missed, it took the rival for a pin, and bought that out. It now hears each new price at once, and bids again if that is higher |

**Cost.** The first bid in a flood misses one block. A flood that doubles in each block keeps bids out for up to ten, of a margin of 45. A cheat could do both before, by hiding its flood until the block.
A replica's sentry still uses the price of the block before, as penalties have long windows. Towers still offer their own coins at the highest rate in a flood that outbids it, since such a child beats the relay's timeout when the flood ends.

**Tests.** `a_flood_that_raises_the_quote_is_paid_for` and `a_payee_pays_nothing_in_a_flood_that_outbids_everybody` were expected failures.
`a_payee_does_not_bid_its_whole_claim` scripts the seed.

| Test | Change |
| --- | --- |
| `no_quote_can_tell_a_feigned_flood_from_a_real_one` | Removed with the quote. The first test above guards the promise |
| `a_mass_of_top_rungs_keeps_no_claim_out` | The claim has two blocks, which is the chain assumption, and had one |
| Five in `on_chain`, and two of the chain's | Their flood fills a block before the bid is read |
| `the_quote_counts_a_flood`, both | A full block of cheap transactions has their price |
| `transactions_that_fit_no_block` | No longer reads the quote |
