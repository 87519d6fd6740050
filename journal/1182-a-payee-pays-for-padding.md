# A payee pays for its relay's padding

Bug: new and open, found by the relay that signs, seed 97200011

**How it showed.** A relay put 43 payments of 1 into a lock beside one of 110,000, published, and flooded at 45 times the usual fee. The payee paid 57,696 for its success's child.

**Cause.** The budget of 12,000 meets that flood for one payment. The padded success and its child have 1,089 virtual bytes, and the payee bids the next power of two, 64. The fee is the miner's.

**Not fixed.** A payee cannot tell padding from an honest backlog, and once its preimages have left, not to bid can lose all. A bid of just the quote would have cost 38,094, but a claim's first bid may be its last.
The judge is unchanged: it allows a child only a small parent, and so reports such a seed.

**Tests.** `pay_for_its_relays_padding`, expected to fail, and `a_flood_that_the_budget_meets`.
