# A retired relay gets the token for a lock that it lost

Bug: K2, rule 4 (journal 475)

**How it showed.** A reorg took a trunk lock from under a paid claim. The payee's relay was retired, the payee left it, and the relays were apart at the refund.
Once they met, the payee showed *received* for a refunded payment. The docs promised *pending*, then *elsewhere*.

**Cause.** A retired relay with no link counted as gone, so the token went to the new relay and the record was dropped. But it was only cut off, and a claim
with no record is answered with "delivered".

**Fix.** Only an abandoned relay is passed over, as that takes no verdict.

**Test.** `it_has_one_outcome_though_the_relay_that_it_leaves_is_retired`.

**Cost.** If that relay never returns, the record stays, in one of its payer's 8,192 places. That was so already for a payee that had not moved.
