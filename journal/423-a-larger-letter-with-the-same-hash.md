# A larger letter with the same hash

Bug: wallet-1 6, wallet-2 5

A restored payee showed 800,000 as received, for a claim of 200,000 or of 1. A payer can write many letters with one hash. The wallet took one in
if any state of the backup locked it, and then let any success or receipt for that hash prove it.

When a claim succeeds, its amount now needs a receipt that names it, or all the letters of the *published* lock. Anything else ends as *elsewhere*.
A second listing joins a known payment only if the amount is the same.

Checking only that the letters are worth no more than the lock is not enough: one letter can be rewritten to the worth of a lock that it shared.

A receipt for a fair lock names no state, and is kept as `paid_from = NO_STATE`, so the record's format is unchanged. One that 0.4.0 took in left no trace. If such a payment
is open at the upgrade, and its lock's other letters are gone, it ends as *elsewhere*. Its money is kept.

Tests: `a_made_up_next_state_does_not_restore_a_larger_letter_with_the_same_hash`, `a_letter_is_not_restored_as_worth_the_whole_lock_that_it_shared`,
`a_receipt_for_1_does_not_prove_a_larger_letter_that_came_before_it`.
