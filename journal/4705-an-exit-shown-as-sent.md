# An exit is shown as money sent away

An independent test of the towers found a whole channel listed as `elsewhere` after an exit and a second restore (T5). When a payment ended as `elsewhere`, the books gave all that the turn left unexplained to a line of that name, even in a restore.

While a restore is reading a channel, the rest now goes to `brought_forward`, where it cancels what the backup had added.

**Test.** `a_relay_that_returns_after_an_exit_adds_no_transfer` follows the case, but it passed before the fix too. Only the run on real processes showed the fault.
