# A quote that sees the last block

Bug: [644](644-a-flood-that-no-quote-counts.md). Fixed, with the towers' own escalation.

**Showed.** A cheat filled each block with offers that were not in the mempool when the quote was read. Towers, relays and wallets all saw the usual rate.

**Fix.** The quote is at least the rate that the last block took, if an ordinary family of transactions found no room in it. A Bitcoin node's estimator reads blocks too.
The trial of 644 asked for a *full* block. That missed a cheat that leaves one slot free, so that a parent and its child do not fit, or that fills it cheaply. So the rate is read when the first
family is passed over. A family of over 101 slots does not count, or one dear transaction ahead of it would set the price for nothing.

**Tests.** `the_quote_counts_a_flood_that_is_seen_only_in_its_block`, `one_dear_transaction_ahead_of_a_huge_one…`, and the four of 644.

**Cost.** Every node bids a flood's rate for one block after the flood has ended. The quote is a block behind a hidden flood, and a restart of the chain forgets it.
