# An independent review of refused offers and shared pins

It covers [640](640-refused-offers-compete.md) to 642 and [645](645-a-shared-pin.md).

**Held.**

- By reading, nothing gives a transaction up because the chain refused it. A wallet only logs a refusal, and a relay reads only a rival's price. A tower lends the
  refused offer's coin again, so one of two offers with that coin may wait a block. It drops a remedy only for a refusal that never competes.
- Random packages, forged ones and reorgs gave no invalid block, and no refusal was mined after its one block: `a_refused_package_is_mined_only_in_the_next_block…`.
- By reading, the room for refusals is bounded, and emptied at each block. The time to select from full rooms was not measured.

**Broke.** Both are expected failures.

- A flood that the quote does not count keeps claims and penalties out: [644](644-a-flood-that-no-quote-counts.md).
- A refused package is not mined whole. If its child loses, a parent that pays nothing takes a spare slot: `a_refused_parent_is_not_mined_without…`. That gives away
  block space and costs no user money. No fix was tried, as a least rate would be one more way to keep a spend out.

**Changed tests.** The buy-out tests moved to a ledger that forgets, with the same scenes and figures. With buy-outs taken out of the relay and the tower, 18 of them fail,
so they still prove it. None buys a pin out on the default ledger with its room for refusals used up. The cli's was not rerun. `a_full_mempool_drops_the_cheapest…` still checks a whole block.

**Docs.** `real-chain.md` said that no pin stands here, which an expected failure disproves. `chain.md` lacked the third kind of refusal, and the split package.
