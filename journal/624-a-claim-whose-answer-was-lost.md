# A claim whose answer was lost

Bug: new, in the fix of transactions 3 (406)

The chain took a claim, and the coverage ended before the answer. The rate then rose over the budget. The phone took the claim for
one that had never left, and did not raise it.

**Fix.** The budget limits only the opening of a lock. After that the lock itself may pay, as it does once a claim is known to be out.

**Test.** `a_claim_whose_answer_was_lost_is_raised_while_it_has_time_for_a_fade`.

**Cost.** A flood between the opening and the claim costs the payee a fee, as one just after the claim does.

**Left.** With less time the phone cannot tell whether to raise or to keep silent, as the chain's answer says nothing of its mempool.
`a_claim_whose_answer_was_lost_is_raised_however_late` is an expected failure.
