# Who wins an election, and what a new leader costs

**The problem.** The placement leaves five leaders on each host after a site's loss, but only if the first in turn wins each election. The [last full-size run](9661-the-last-full-size-run.md) had three to seven. And 54% of its slowest waits began just after the loss.

The replicas' simulation, with sites 20 ms apart and 30 seeds for each case, showed two causes.

| if the first in turn | before | now |
| --- | --- | --- |
| Has a disk that is 4 ms slower | It was the spared follower, had the shorter log, and lost 6 times | It wins all |
| Has seen its leader 260 ms late, and so bears its silence for longer | **12 votes were split,** and took 1.26 to 1.42 s in place of 0.65. It lost 3 more | It wins all, within 0.75 s |

**The first in turn is never spared.** If it loses the contest, all followers get every round. To spare the other instead would make each commit wait for the slower disk. To pass the lead on after the election would add 80 ms to the failover.
The cost is an fsync and two packets for each round, in those groups only. On the rig Raft's packets rose from 3,900 a second to 4,200, which is 1% of all. `commits_go_through_the_follower_that_acknowledges_sooner…` and `the_slowest_of_three_followers_is_spared…` no longer count fsyncs in that one case.

**A replica that is about to stand does not answer a later one with the same log.** The later one had given the leader up sooner, and was still asking. Each granted the other's pre-vote, and both became candidates.
The silence ends 0.6 s after the leader is given up, so a replica that cannot win holds nobody up for longer. On busy machines, two followers seldom remember the same lateness.

## A new leader began braked for no reason

A lost site takes the chain's leader too, so reads of the chain are late for about a second. A relay's leader that was elected over 0.2 s into that took the network for congested, and began at 100 starts a second while its idle phones dialled again.
On the rig it shows in two runs of five. Of the wakes that began at a new leader in the next 8 s, a tenth then took over 4 s, against 1.9 to 2.2 s in the other runs, and payers waited up to 7.6 s.
At [full size](11000-the-first-fixes-at-full-size.md) the four relays that missed payments had all begun braked. Three elections there went to the last in turn, and two took 0.5 s longer than the rest.

Reads must now have been late, with no pause of 5 s, for 2 s. `late_reads.rs` has the rule and its test.

A wake that the loss cuts off still takes 2.7 to 3.6 s in place of 1.5. [9400](9400-a-takeover-that-starts-sooner.md) has its parts.

**Hand-overs in calm were left alone.** In that run 14 leaders left for a lack of CPU, nearly all while other tenants took a third to a half of their machine. Of the 254,000 payees' waits over 2.2 s that it sampled, 2,500 lay around those moves, and 2,900 around the returns.
Most of the first came before the move, and ended with it. The storm and the two minutes on two sites had 237,000.

## A jittery chain slowed failovers

**Found by** an independent test of the brake ([10015](10015-what-the-tests-of-the-fixes-left-open.md)). Two late reads 4 s apart counted as a lasting jam, and a hung leader was replaced in 3.7 s in place of 0.7.
Elections are stretched to protect a leader from a crowd's return. So they now are only while the leader's last word was that it keeps callers waiting. That also covers a follower that alone is cut off from the chain.
Asking for lateness without a break was the other choice. One lucky answer in a real jam would then end the protection.

With a replica missing, a leader also bore a silent chain for 6 s whatever its heir's answers. That was meant for an heir with one lucky answer. It now holds only if the heir has had a slow one in the last 6 s.
The tester's script now takes 0.8 to 1.2 s, where it took 3.6 to 4.1 beside it. And `sick_leaders.rs` allows 3 and 5 s again.

**Tests.** `simulated/heirs.rs`, `a_late_chain_slows_no_election_while_the_leader_lets_every_caller_in` and `while_a_replica_is_missing_one_lucky_answer_of_the_chain_moves_no_lead`.
