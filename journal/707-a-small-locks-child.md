# A small lock was shown with no child

Bug: new, in [700](700-claims-signed-whole.md) and [702](702-a-child-for-a-claim-that-may-be-out.md)

In a flood at 66, a payee judged that a lock of 9,500 could pay, and showed its preimage. It then made no child, and the relay could time the lock out.

**Cause.** The judgement priced the child at the quote, and the child itself at the quote rounded up.

**Fix.** Both take one figure.

A claim whose answer was lost got no child in a flood of up to four times the usual fee either, though a full lock's budget pays less than twice. Now any flood will do.

**Tests.** `a_small_lock_is_claimed_in_a_flood_or_its_preimage_is_not_shown`, `a_full_claim_that_may_be_out_is_raised_in_a_small_flood`.

**Cost.** Such a child can take the whole of a small lock, as that of a slightly larger one did.
