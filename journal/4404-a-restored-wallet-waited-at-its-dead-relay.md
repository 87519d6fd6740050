# A restored wallet waited at its dead relay

**Found** by an independent test of the wallet (W6). It had a channel at another relay, and still 8 of 15 wakes collected nothing.

**Cause.** A wake visits earlier relays first. A call for the backup took that visit's place, and each new call began the visit anew.

**Fix.** The wallet skips the visit to a relay that it is calling. The call runs beside the session with its current relay, and its answer makes a visit owed. Ending the visit at the call's timeout would still have cost 10 s of each wake.

**Test.** `a_wallet_that_is_restored_while_its_relay_hangs_is_paid_in_each_wake`.
