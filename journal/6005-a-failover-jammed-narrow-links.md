# A failover jammed narrow links

**Found by** an independent test of the core (t3-core-2). After one failover, 186 of 1,250 payees at 8 kbit/s were unpaid for the rest of their wake. 0.7.0 had 84.

**Cause.** As in journal 6003. The wallet judged its link by the connection to its relay, and that had ended. Its diary's connections did not count at all.

**Fix.** The wallet remembers what its last connection showed, and counts every call to towers. With the first change 9 of 1,250 stayed unpaid, and with both none.

**Test.** `a_narrow_link_counts_as_shared_though_the_relay_has_gone_in_mid_claim`. The simulator has no packets, so it shows only what the transport is told.

The same review found that `own_breaches.rs` passed without its fix. Its payee now has a hold in the old state, no tower covers that state, and the relay has let the claim go.
