# What the quote and the packages missed

Bugs: the rest of [850](850-a-quote-that-sees-the-last-block.md) and [851](851-a-stranger-paid-for-a-replacement.md); the refused parent of [643](643-review-of-refused-offers.md). Fixed.

- **The quote** rose only if a block left out something in the mempool. A cheat that had cycled the honest spend out, and then filled the block exactly, was not seen.
  A replaced or refused family that is still valid now counts too. Test: `the_quote_counts_a_flood_that_keeps_out_only_a_replaced_spend`.
- **A parent's least fee** could be paid by an unrelated transaction of its package. Each family now pays its own. Test: `an_unrelated_transaction_does_not_pay_for_a_parent`.
- **A refused parent** that pays under the least fee competes only with its child. Alone it would never have got in, so this keeps nothing else out.
  Test: `a_refused_parent_is_not_mined_without…`.

**Cost.** After a block is full, selection looks through what was replaced until it finds one that is valid.
