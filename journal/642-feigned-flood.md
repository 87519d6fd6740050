# A flood that is not paid for raises the fee quote

Bug: new, from the fix for replacement cycling. Open.

A cheat replaces a small spend by the root of a blockful of offers at a high rate. `fee_rate()` counts them. At the block the small spend has the better
rate, and they all go unpaid. In the test, about 60,000 in fees feigns a flood that costs some 20 million on a ledger that forgets. Since 640, a refused offer does as well
as a replaced one. Nodes bid by the quote, so by reading they then overpay, up to their cap of 1,024 times the usual fee. The cheat gains nothing unless it mines.

`a_flood_that_raises_the_quote_is_paid_for` is an expected failure. It shows the quote, on the ledger only.

No fix was tried in code. Counting replaced and refused rivals in the quote fails on paper, as the cheat can make the rival after the quote is read. A quote from
past blocks would be late for each real flood, by a block that the deadlines do not have.
