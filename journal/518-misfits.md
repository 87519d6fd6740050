# Transactions that fit no block kept blocks empty

Bug: chain 5

Mining stopped once the best 1,000 did not fit, so 1,000 children of a family of 2,001 slots stood in the way for ever.

**Fix.** A block passes over any number, each once. The quoted rate passes over them too. Mining an oversized family in parts, as first tried,
was not enough: one that fits only an empty block does the same, behind one better transaction.

**Tests.** `transactions_that_fit_no_block…`, `transactions_that_fit_only_an_empty_block…`, and the tower's `…that_fit_no_block_wait`.

**Costs.** A block may look at the whole mempool. The quote still gives up after 1,000 families that fit only an emptier block, and is then too high.
