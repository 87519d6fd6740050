# A close ended over a lock that could still be claimed

**Found by** the simulator, in seed 100119359: *refunded* for the payer, and *elsewhere* for the payee.

**How it showed.** A payee signed a blank draft and lost coverage. Her relay backed the lock, was retired, and published. She returned long before the cutoff, showed *pending*, and never claimed.

**The cause.** A phone that has not heard the relay's last step takes the lock for a blank one, and follows such a lock only for its window and one penalty window, which is 90 minutes.
She came later, so her first reading of the chain ended the close. She then got the letter and the relay's signatures, but nothing follows a close that is over.
No fault is needed but a cut and a close, so this was a plain loss of a payment.

**The fix.** A close is not over while the phone is in time for a lock and has yet to hear its relay's answer about it. With the signatures the lock is backed, and is followed to its end. Without them the close ends at once.
No lock counts as in time once the longest payment's life has passed since the close. The first version lacked that bound, and `a_lock_that_never_times_out_does_not_keep_a_close_from_ending` caught it.

**Test.** `a_payee_that_returns_after_the_locks_window_and_before_the_cutoff_is_paid`.

**Cost.** If that relay is down, such a close shows as unfinished until the lock's cutoff. Its other money is paid out as before.
