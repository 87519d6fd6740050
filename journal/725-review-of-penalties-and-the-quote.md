# An independent review of whole-signed penalties, towers' memory and the quote

It covers [720](720-a-missed-block-raises-the-bid.md) to 724, and [850](850-a-quote-that-sees-the-last-block.md) to 852.

**Broke.** [726](726-cuts-froze-the-purse.md), [727](727-shams-took-every-round.md), [728](728-a-success-counted-as-a-miss.md) and
[729](729-what-the-quote-and-packages-missed.md). None needed a change of format. A tower of 0.5.0 would also have vouched for records that it cannot read;
the claims' review found that too, and bound envelopes to the version.

**Held.**

- With both records of a revoked state, a cheat still leaves the victim both balances. One output escapes the penalty: the rest of a thrifty success's budget.
  That is the relay's own reserve, and the promises say so. No stranger or tower can keep anything.
- By reading: no rung, commitment or host's second stage can be padded, as the phone's signature covers any annex. So trimming loses no txid that a tower follows.
  No length fits both versions of a record. No penalty record is large enough to be put away.
- A pin in the shortest window is bought out with a block to spare: `in_the_shortest_window…`. That ends a suspicion of the towers' review.

**Changed tests.** None was eased without cause. Penalties take more slots and fees, as each output goes alone, and the rewraps moved to records of version 1.
Without the raise of 720, its own four tests still pass, since the quote now sees their flood. So does a rising flood, where mates outbid each other.
`a_flood_that_rises_after_the_bids…` therefore has a lone tower too, and fails without the raise. Without cuts, both tests of 721 fail.

**Not measured.** A start reads every row of 724 to delete it, and does not watch meanwhile.
