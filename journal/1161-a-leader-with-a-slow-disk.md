# A disk just under the limit was worse than a dead one

Found by a tester of the core.

**Showed.** With fsyncs of 2.4 s on the leader alone, payees waited over 30 s. With 4 s it stood down.

**Cause.** The only rule was for one write of 5 s, and a payment takes about nine commits.

**Fix.** A leader times one entry after another, to its own disk and to both followers'. If its own took 0.5 s, what it took beyond three times theirs is lost time. A quarter of the time that passes is forgiven. At 5 s it hands over.
Disks that are alike differ by less, and with one follower slow or down no other leader would be quicker. The slowness may come from the work, so each replica then pauses for 30 s, doubling up to 32 minutes.

**Tests.** `a_leader_whose_disk_alone_is_slow`, and against needless changes `slow_disks_move_no_leader`, `disks_that_all_stall` and `slowness_that_goes_with_the_lead`. In the tester's script the longest wait is 4.6 s.

**Cost.** A slow replica that is elected again within its pause leads until that ends. None in format.

**Rejected.** A lower limit for one write: on a busy machine all three would pass it in turn.
