# A flood that no quote counts

Bug: new. Open.

Towers bid by `fee_rate()`, which counts only what waits in the mempool. A cheat fills each block exactly, at a rate above a record's budget, with offers that are not there
when the quote is read. Towers see the usual rate, never raise their bids, and the window passes. At 200 times the usual fee, a claim and a penalty are both lost. The same flood in
plain view is outbid. The cheat does pay for every slot of every block in the window, which is 6 blocks for the claim in the test.

There are two ways to hide it:

- Offer it after the towers have bid. That needs no rule of this chain's, and works on a ledger that forgets: `a_flood_that_comes_after_the_bids_keeps_no_…`.
- Have it refused, behind one transaction that spends its coins and is never mined. That needs no timing, and is new with [640](640-refused-offers-compete.md): `a_flood_of_refused_offers_keeps_no_…`.

The first guess was that 640 had caused the theft. The first way shows that undoing 640 would not end it. Relays and wallets bid by the same quote, and were not tested.

**Tried, and left out.** The quote is at least the last block's lowest rate, if that block was full and left something waiting. With that, all four tests pass, and so do the
chain's, the channel's on-chain tests, the tower's rules and the cheats. It changes every node's fees after every full block, and no seeds or processes were run on it.
On paper it is one block behind, so a cheat that raises its rate in each block still wins a short window, at a higher price.
