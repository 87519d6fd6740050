# Two replicas carry on as a pair

## Problem

A restarted replica cannot trust its disk, so it waited for both others (R17, [015](015-recovery-by-vote-floor.md)). With one replica
down, a restart of a second stopped the relay until the first returned: 41 s and 118 missed payments in one run, and for good after a lost site.

## Options

| Option | Verdict |
| --- | --- |
| Five replicas | Two more machines for each relay. Over three sites they lie 2+2+1, so a lost site and one restart stop them just the same. |
| A lease in place of a mark | It would let either pair serve, but safety would rest on clocks, and a reboot outlasts any useful lease. Not built. |
| A mark in the log, and the marked replica catches up before it counts again | Prototyped. That replica can then hold its own mark, and even the longest log. So it must demote itself, recovery must ignore its log, and `go-on` would have started two empty stores from nothing. |
| **A mark in the log, and the marked replica gets no entries until it counts again** | Chosen. It never holds a live mark of itself, so Raft's own test of a candidate's log keeps it from leading. All three special cases went. |

"Away" now means one thing: neither of the others hears it take part. So a replica is back as soon as it is heard, and a long refill runs under plain Raft.

## The model

`crates/replica/tests/model` visits every state of an abstract group: elections, replication with lost answers, marks at any moment, restarts that lose
a leader's unsynced entries, old and empty disks, and stale answers to a recovering replica. It has no snapshots or late messages; the seeds have.

| entries, terms, restarts | states, millions | losses |
| --- | --- | --- |
| 4, 2, 1 | 8.8 | none |
| 3, 3, 1 | 13.9 | none |
| 3, 2, 2 | 24.6 | none |
| 2, 3, 2 | 18.8 | none |
| 2, 2, 3 | 14.2 | none |

With any one of eight rules taken out it fails: seven lose a confirmed entry, and counting the marked replica's vote gives two leaders in a term.

It also refuted a guess. I had thought that the marked replica's disk could be empty while another's is old. But an old disk can date from an earlier pair
of just those two, and they then go on without the third. So the limit stays at one old disk. For the same reason, two that have both
restarted give the third 1 s to answer.

## The delay

A pair gains when a member restarts, and loses when a member fails and a third that was only cut off returns. `overlaps.rs` plays two overlapping faults on
the real machines, 24 times for each cell. Restarts last 1 to 5 s, reboots 30 to 180 s, cuts 1 to 120 s, and a lost machine about 250 s, which stands for hours.
Mean outage in seconds:

| first fault, then second | no marks | 1 s | 3 s | **10 s** | 30 s | 60 s |
| --- | --- | --- | --- | --- | --- | --- |
| Lost machine, restart | 110.5 | 2.2 | 2.2 | 10.0 | 20.9 | 41.2 |
| Lost machine, reboot | 125.0 | 77.8 | 77.8 | 83.2 | 89.8 | 102.4 |
| Reboot, restart | 40.5 | 2.2 | 2.2 | 2.2 | 2.2 | 2.2 |
| Reboot, reboot | 83.2 | 77.7 | 77.7 | 77.7 | 77.7 | 77.7 |
| Cut, restart | 14.3 | 2.0 | 1.5 | 3.8 | 12.9 | 14.4 |
| Cut, cut | 6.4 | 10.7 | 7.1 | 7.1 | 6.4 | 6.4 |
| Cut, reboot | **14.4** | 58.7 | 37.5 | 35.5 | 19.2 | 14.4 |
| Cut, lost machine | **14.4** | 199.8 | 122.2 | 113.5 | 40.9 | 14.4 |

The other seven cases differ by 0.1 s at most. A closed link is marked after 0.6 s whatever the delay, and no case is the worse for it.

To weigh the rows I assumed, for each replica and year, 6 unplanned restarts, 3 reboots, 12 cuts, and a tenth of a lost machine that takes 4 hours to replace. These rates
are guesses. A restart or reboot during a repair then costs about 6 s a year without marks. With them, what is left of that and the new loss come to 0.024, 0.015, 0.020, 0.028 and 0.049 s
for the five delays. So pairs win by far, and 3 to 30 s are alike within the noise. Ten seconds is in the middle, outlasts most stalls, and keeps the new wait out of brief cuts.

## Runs

On real processes, on a busy machine, one run each: the restart beside a dead replica cost 2.3 s, and the restart after a lost site 2.7 s, each with 1 s of
downtime and no missed payment. The scenario `pair` has both.

Seeds 0 to 40,000 of both seeded fault tests pass, two thirds of them with marks after 0.4 s or 1 s. So do 2,000 of the test of pairs.
The power-cut rig now leaves one replica out of half its lives. 240 lives with 190 cuts, and 16 recoveries of a pair without the third, lost nothing.

## What the seeds found

| Seed | Cause | Fix |
| --- | --- | --- |
| The prototype's 1550 | A damaged replica got two late copies of *sound* from a run that had ended. The first made that run the known one, and the second was believed. Pairs play no part. | A word counts only if it was sent after the damage, and on the present link. |
| 5799 | A replica that began a refill with nothing to copy recovered before its flag *emptied* was written, and kept it. Pairs play no part. | Recovery clears the flag either way. |
| 5150 | A late copy made a follower seem 3 s away, which slowed the one election that a mark left possible. | An overtaken message is not timed. |
| 7867, 8743 | Two stores were lost beside an uncommitted mark, and `go-on` went to the marked one, whose vote did not count. | `go-on` in one holds for both. |

The roll call also changed when far replicas learn their distance, and at 900 ms two then split the vote again and again. Far apart, the higher index now stands back.

## Tests and checkers that changed

- `every_committed_batch_is_in_every_later_leaders_state` failed about one seed in 300: one replica had been empty since the group began, and another lost its disk. That is the
  documented wait for the operator. The test now gives `go-on` in that case alone, and still demands every batch and a return to service.
- `a_replica_whose_owner_hangs_still_passes_on` cuts the laggard from the leader alone, as 17 s of silence now makes a pair. `a_pair_that_loses_a_member_waits` shows that case.
- `two_that_hear_each_other_serve_steadily` now runs with marks after 0.6 s, the shortest real wait. At 0.4 s, 2 seeds of 2,000 failed: a leader that had just stopped hearing its
  follower took the missing roll call for the third's silence. The wait must be longer than a roll call plus the 0.3 s for which a follower counts as answering.
- Both checkers stop excusing a restart once two have served alone for 13 s. They must also excuse the new wait, and do so only if the third had been silent for 9 s.
