# Who leads

**Problem.** In the storm at full size, four of twelve machines had every leader, a lost machine's leaders all went to one neighbour, and a
leader that was short of CPU never moved. Three separate mechanisms moved a leader for its links, its disk and its damage.

**Chosen.** What a replica can measure of itself moves the lead: its disk, its CPU and its time to the chain. What a stranger has a say in only
[changes a path](2481-detours.md). The figures ride on Raft's messages, and one function, `Fitness::yields_to`, compares them.

| Question | Answer, and why |
| --- | --- |
| Compare how late each replica's thread wakes? | No. Linux wakes a light sleeper promptly even on a full machine, so every follower would look free. Each reports its own use plus the idle time of its allowed cores. After a move, the old machine offers no more than the leader had there, so nothing moves back. |
| Move a leader that is merely overloaded? | No. Its work would go with it. It must be waiting for a core. |
| Count leaders on each host? | No. Replicas of different relays do not talk. Placement fixes the order of each relay's replicas, and the lead returns to the lowest index after a calm minute. |
| Race each entry to the three disks, as before? | No. That missed a leader at 3.5 s beside two at 0.7 s. Each replica now times its own fsyncs. |
| Keep the second heir? | No. A slow or hung disk is now known before its replica is chosen. |

With 40 relays on 12 hosts, each host has 3 or 4 leaders. After the loss of any host or site, none has more than one above an even share.
Spreading heirs by the leader's site first gave 7 against an even 5 on nine hosts, so the leader's host comes first.

**A starved leader** (`tools/promises/busy_machine.py`; one run each, on 32 cores that had other work):

| | load average | moved after | missed | p99 |
| --- | --- | --- | --- | --- |
| 0.6.2 | idle | never | 3,768 | 57 s |
| CPU read each second, patience 1.5 to 4 s | 49 to 71 | not noted | 0 | 10.3 s |
| The same | 32 to 50 | 6 s | 0 | 14.6 s |
| CPU read twice a second, patience divided by the gain | 63 | 2 s | 0 | 14.1 s |
| The same | 40 to 52 | 1 s | 0 | 3.6 s |
| The same, with no idle core, and phones 14 s late | 98 | 2 s | 16,606 | 84 s |

In the runs of 10 to 15 s, the phones themselves were 68 to 147 ms late at the p99, against 7 ms in the good one. Another gave 17.3 s, with phones 268 ms late.
In the one that was traced, the new leader's queue of inputs was almost empty for its first three seconds. That points to phones that were short of CPU, but no run
on an idle machine has confirmed it.

**A planned move** under light load raised the longest wake from 1.43 s to 2.20 s, at a round trip of 300 ms. Sessions do not move, so a phone dials again and repeats a step.
At first a follower timed the chain on its dozing thread, which could add 100 ms and make it seem the worse leader.

**Warm followers were not built.** A takeover with 50,000 channels and 100,000 held payments loads in 0.32 to 0.53 s, and takes 108 MB. With 300,000
payments it took 0.75 to 0.86 s. The news and the new hellos travel meanwhile, which hides 0.3 s of that. Warmth would cost that memory twice more,
and each follower would decode every record. Reading each large table on four threads was tried instead. It took 294 to 332 ms against 322 to 439, and on a full machine
607 to 751 against 409 to 533, so it was dropped.

**Tests that went.** `a_slow_disk_hands_over_only_to_an_heir_that_the_owner_names` and `a_leader_with_a_slow_disk_names_no_heir_that_lacks_more` became
`…_that_has_the_chain`. The four tests of a second heir became `a_follower_with_a_slow_disk_is_passed_over` and `no_election_waits_for_the_old_leaders_slow_disk`.
`a_replica_that_is_elected_again_in_a_lasting_cut_hands_over_again` moved to the replica's own tests.
