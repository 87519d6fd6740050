# An heir with a slow disk never took over

Found by a tester of the fixes in 1160 and 1161. The cause is in 0.6.0 too.

**Showed.** With fsyncs of 0.8 s under load, ten hand-overs in a row failed. At 0.4 s the old leader won the election that followed.

**Cause.** Raft gives a hand-over 0.6 s. The heir needs up to two fsyncs to catch up, and one for its own vote, and any entry proposed meanwhile makes its log too old. A candidate also waits under a second for votes, which take an fsync each.

**Fix.** The leader holds its proposals for up to 5 s while an heir that it hears catches up, and 5 s more while it stands. The heir waits eight times as long for votes. Only waits change, and no rule of voting or committing.

**Tests.** `a_busy_heir_with_a_slow_disk`, and for the bound `a_leader_goes_on_if_its_heir`. In the tester's scripts the first try now works.

**Cost.** An heir that hangs in mid-hand-over holds up commits for 5 s, or 10 s at worst, where it was 0.6 s. None in format.

**Open.** With all disks slow, the time to decide on a hand-over still makes some payments late. At 3.5 s against 0.7 s it took 25 s, and 16 of 560 waited up to 35 s (`far_slower_than_two_slow_followers`).
With 0.8 s for all and a slow link to the chain, 2 of 560 did. A lower threshold would move leaders on disks that are alike. A damaged leader's hand-over, which is tried every 5 s, keeps Raft's 0.6 s.
