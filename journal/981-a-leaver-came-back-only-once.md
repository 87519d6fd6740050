# A leaver came back only once

Bug: P3 in part `upgrade` of the promise check, seed 7832; see 905.

**How it showed.** A wallet with a `leave` that waited for an earlier close collected one payment in a sync, and left again. It collected none of those that came later in that sync.

**Wrong guess.** That they waited for the earlier close's window. That ended 9 s into the sync, and they waited 26 s more.

**Cause.** A wallet with no channel opened one for held payments only once in each coverage, so that a relay's word could not have it open and leave for ever.

**Fix.** Each payment that is received allows one more.

**Test.** `a_leave_that_waits_for_a_close_comes_back_for_each_payment_of_one_sync`. The promise check was not run again.

**Cost.** A leaver that stays online pays for sending its coins on after each such payment, as it did with one sync for each.

**Also seen.** A leaver with no coins that stays online keeps the channel that it came back with until its next sync. It is paid meanwhile.
