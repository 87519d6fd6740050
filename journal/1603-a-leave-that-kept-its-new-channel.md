# A `leave` in mid-move from an abandoned relay waited out its time

Found by a tester of the wallet's fixes (fixes2-3), on real processes.

It opened a channel to tell of the move, and then kept it until `--wait` ran out. Its repeat finished at once.

**Cause.** A leave does not try the same coins twice. It had tried with none, and with all in the channel there were none again.

**Fix.** An open channel counts as part of what was tried. That also holds for a channel that was opened to collect a payment.

**Test.** `a_leave_in_mid_move_from_an_abandoned_relay`, which failed before.

**Cost.** None.
