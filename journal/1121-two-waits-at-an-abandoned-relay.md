# Two waits at an abandoned relay

Found by the tester of the operator's tools (operator 5, and two leads).

**A leave that stood.** A wallet whose `leave` waited for its own hold stayed at its abandoned relay, so payments for it were refunded. It moved only with no leave,
or for letters, which such a relay never shows. It now opens a channel at another relay, and the leave goes on from there.
Test: `a_leave_that_waits_for_a_hold_does_not_keep_…`. It costs what the move of any wallet that has left costs.

**A call that hung.** A restored wallet ignored `Halted` in its call for a backup, so each sync took 10 s. It now ends the call, and a restore names the relay.
Test: `a_running_abandoned_relay_holds_up_no_sync_…`. It costs nothing.

**Open: no backup.** A phone that is lost between its close and its sweep is restored without that balance: `a_phone_that_is_lost_while_it_leaves_…`.
A backup from old disks would rebuild the commitment only if the channel had not moved since. It could also list payments that have ended, and a halted relay
cannot record the restore's generation. That was not tried.
