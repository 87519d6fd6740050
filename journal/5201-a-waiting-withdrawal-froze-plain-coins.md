# A waiting withdrawal froze all plain coins

Found by an independent test of restores (check-restore-4). With the towers down, `leave` was refused after a `withdraw` from plain coins, and each `sync` ran out of time.

**Cause.** The withdrawal waited for its page after it had chosen its coins. From then on it counts as signed, so nothing could replace it.

**Fix.** It waits before it chooses them. Once the towers have failed four times, `sync` ends with that cause, and a `leave` cancels the withdrawal. With sound towers the leave follows it.

**Tests.** `a_sync_ends_while_a_withdrawal_from_plain_coins_waits_for_towers` and `a_leave_takes_the_place_of_a_withdrawal_that_waits_for_towers`, which failed before.
