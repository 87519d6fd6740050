# Received after a hand-back

Bug: K28

A claim's receipt said that the money was in the balance from one state on. A later state can hand it back, and a lying relay showed a restored wallet the receipt all the same.

A receipt now proves only the states from the first that is vouched for to the last. The phone leaves another with each later state that it signs while the payment is pending.
A file that is restored no longer trusts its towers' guard of a pending payment, as a later copy may have handed that back. A receipt of 0.3.0, which names no amount, proves nothing.

A splice after each hand-back was rejected: the liar need not grant it. Renewing in every update made slow links' backlogs miss 30 s, so there the phone renews only in updates with no claim lock.

Seed 83000213 showed that the first fix renewed nothing after a splice, as a payment kept the old channel's state numbers. They now start again.

Cost: version 3 of a payment's row, and about 45 bytes for each pending payment in such an update. After a restore, a pending payment ends as *elsewhere*, with its money kept, if its phone
signed a later state under an earlier release or in a slow link's backlog. One that only 0.3.0 vouched for is not listed, and its money is brought forward.

Tests: `a_payment_that_was_handed_back` (two), `pending_over_a_splice_and_an_update`, and `a_receipt_that_names_no_amount`, which used to demand that such a receipt be believed.
