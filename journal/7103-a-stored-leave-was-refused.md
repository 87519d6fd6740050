# A stored leave was refused

**Found by** an independent test of the wallet. If the keystore or the disk failed, `leave` gave that bare error, and the next sync sent all the money away.

**Cause.** A leave stands once its address is stored. The turn that follows is a second write, whose failure was returned.

**Fix.** The call succeeds once the address is stored, and the next call gives that failure. So the command says that the order is stored, and why it stopped.

**Test.** `a_leave_that_is_stored_is_not_refused_by_a_failing_keystore_or_disk`.
