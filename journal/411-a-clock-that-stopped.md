# A clock that stopped with the device

Bug: wallet-2, unproved suspicion

The driver counted time with `Instant`, which stops while a device is suspended. An answer from before a sleep then passed for fresh.

**Fix.** Before each poll the driver compares that clock with the wall clock. If they have slipped by over a second, either way, it ends
the coverage and starts another. That drops every height, answer and planned claim.

**Test.** `what_was_heard_before_a_suspension_is_dropped_with_its_coverage` sets the clock behind. No real device was suspended.

**Cost.** A new dial after each sleep, and whenever the wall clock is set. A clock that counts sleep has no portable call.
