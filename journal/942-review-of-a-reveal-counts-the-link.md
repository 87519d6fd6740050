# Review of 940

**Found, and open.** Early pongs (943), and one long dial (944). No product code has changed.

**What held.** A dial of one round trip with honest pongs, at 2 and 3 s. The simulator had no such dial before: `after_a_dial_by_datagram`.

**The tests that 940 moved.** Each old demand is still asserted.

| Test | The old demand |
| --- | --- |
| `slow_robberies` | Its wakes include all the old ones. At 3 s an earlier wake now meets "some wake reveals", so a late reveal is demanded only by the expected failure of the third row |
| `a_lock_that_comes_too_late_for_a_slow_payee` | No close with 2 to 7 blocks left: passes. Paid with 7: an expected failure. The passing test demands a payment only with 17 |
| `a_slow_payees_longer_wait_takes_nothing` | A reveal from 6 blocks before the cutoff: an expected failure, which stops at its first wake. The wakes at 11 to 13 still pass, and 11 has the tighter limit |
| The lost reveal | The wake at 10 blocks is an expected failure, as it does not reveal. So is the one at 11, which loses its channel. 13 passes |
| The backlog of 1,000 at 3 s | Unchanged, and an expected failure |
