# Towers never raised a bid that missed its blocks

Bug: [644](644-a-flood-that-no-quote-counts.md), the towers' part

A flood that the quote did not count kept claims and penalties out, as towers bid by the quote alone.

**Fix.** In the last quarter of a window, or its last 8 blocks, an offer that has missed a block is raised whatever the quote says: first to all that the
record pays, then fourfold at each miss, with a coin. A single payment's claim bids 4, about 58, 256 and 1,024, which fits the shortest window. Only an offer
that had its coin counts as tried, so a case that waits for a coin does not ask for ever more. If no coin covers the raise, the quote's bid stands.
Penalties that confirm fast enough to finish in time are not raised until the last 6 blocks, nor such claims until the last 2.

A rate set by the blocks left alone was dropped on paper: one missed block would have cost a claim of 500 payments a coin of 2 million.

**Tests.** `a_flood_of_refused_offers_keeps_no_…` and `a_flood_that_comes_after_the_bids_keeps_no_…`, two each.

**Costs.** A tower can overpay fourfold, and a miner that censors a sham makes it pay up to 1,024 times the usual fee. A claim of 500 payments
starts from a rate of 1, and reaches only 64 in the shortest window.
