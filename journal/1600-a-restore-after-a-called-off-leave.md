# A restore after a called-off `leave` found no coins

Found by a tester of the wallet's fixes (fixes1-1), on real processes, 5 times in 5. A regression of [1441](1441-a-called-off-leave-took-later-coins.md).

A wallet that had never had a channel called a `leave` off, and got 50,000. `restore` on its file said "no coins" and removed the file, or showed 0.

**Cause.** Its only look came while the leave's payout stood, and so kept nothing. Only a wallet that has had a channel looks again by itself.

**Fix.** `restore` looks once more if it began beside a leave and ends with no channel ever.

**Test.** `the_coins_that_came_after_a_leave_was_called_off`, which failed before.

**Cost.** One more look at the chain in that case.
