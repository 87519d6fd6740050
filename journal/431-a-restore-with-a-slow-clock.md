# A restore with a slow clock

Bug: wallet-1 10

A second restore, with a clock a year behind and its relay down, turned read-only when that relay came back with the first restore's generation.

The wallet now counts on past a generation if the relay has yet to answer this restore, and the number is ahead of the phone's clock. Counting on for any relay that has yet to answer
would let a restore undo a later one with no wrong clock at all.

Cost: the higher generation closes a channel that the wallet has opened meanwhile. A phone with a slow clock cannot tell a later restore at such a relay from an earlier one, and takes over from it.

That cost was worse than the bug, and journal 561 replaces this fix.

Test: `a_restore_with_a_slow_clock_is_not_superseded_by_the_restore_before_it`.
