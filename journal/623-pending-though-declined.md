# Pending, though the lock would be declined

Bug: new, in the fix of wallet-2 1 (404)

A published lock had time for a fade, and not half of a note's window. Its payments were shown as pending, and could only lapse.

**Cause.** The opening had no letters yet when it judged the time.

**Fix.** It keeps the lock's leeway, and judges each letter by that when it comes.

**Test.** `a_lock_is_not_claimed_with_under_half_of_its_payments_own_window` now also demands that nothing is shown.

**Cost.** None.

**Left.** The claim is judged a round trip after the opening. A lock that loses its last spare block in between is still shown, and lapses.
