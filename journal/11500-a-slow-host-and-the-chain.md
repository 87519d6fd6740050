# A slow host and the chain

**The problem.** With a site lost, one more host at half its speed stopped every relay ([10101](10101-a-brake-in-place-of-the-door.md)). On 436afd25, `jam.py --slow-s 60 --seconds 176 --seed 7` paid nobody from 100 to 160 s, and had not recovered 30 s after the host had.

**The cause** is the chain alone. The same run with `--chain-apart` missed no payment. The slow host had the chain's leader, and every answer of the chain waits for both of a pair.
Towers everywhere then went stale, their phones dialled them (R19), and those dials kept the slow host at twice its limit. The first guess, that the brake had learnt the queue as its way, was not needed to explain it.

## What was built

**A pair's leader confirms nothing.** A read waited for a second replica so that a deposed leader gives no old tip. But every quorum of a pair has both, so nobody is elected and nothing commits without this leader's own frame.
The replica withdraws its word (`paired_term`) before any such frame leaves. That rests on no clock. A block still needs both disks, so a slow partner delays blocks, and no deadline runs while it does.

One thing gets round a pair: an operator who gives a running leader's seat to another machine. So the leader still checks its lead each second, and answers alone only for 30 s after a check began, which is as long as it bears a silent partner.

**A pair's lead leaves the slow host.** Three replicas find a far one by timing each other. Two see the same link from both ends. So each of a pair dials a tower's host four times a second, and reports that time in place of its distance.
The host that answered last has a head start of 0.3 s, so a lost packet counts as far even where no queue stands. The usual rules then move the lead. On the rig it moved 2.3 s into the trigger, and the chain had no leader for 0.55 s.

Two small rules go with it. The leader goes by its partner's last word, however old, as a full link carries words by fits and starts. And a pair's new leader bears its partner's silence from its first tick, where it first had to miss the third for 1.2 s.

| option | why not |
| --- | --- |
| The chain on machines of its own | It takes three more machines, and one of those can be the slow one |
| Five replicas | Two sites of three then have two each, and losing one of those leaves three that are all needed |
| The follower of a pair answers too | It cannot tell whether its last entry has committed, and the link stalls in that window about as often as outside it |
| Move by CPU, as relays do | The chain's threads are mostly idle, so they are never starved, and the limit is on packets |
| Move by how late the leader's callers are | A stranger could then move the lead, and each move loses the mempool |
| Groups of five towers | It costs a quarter more of the towers' packets, and the rig passes without it |

## Measured

The rig now prints the waits of phones whose relays have no replica on a slow host. It leaves nobody out for a slow tower, which is stricter than the aim. Each row is one run of seed 7, with host 2 slow for 60 s.

| | missed | elsewhere: longest wait of a payee; of a payer, s | the other payees' p99, s | normal after the recovery |
| --- | --- | --- | --- | --- |
| 436afd25 | 10,685 | 88; 86 | 90 | Not in 30 s |
| The same, with `--chain-apart` | 0 | 3.9; 4.5 | 11.8 | At once |
| With both changes | 0 | 3.8; 3.7 | 20.9 | At once |

| Further runs | missed | elsewhere, s | the other payees' longest, s | audit |
| --- | --- | --- | --- | --- |
| Seed 8, with the chain's follower on the slow host | 0 | 3.0; 2.6 | 16.1 | Clean |
| Seed 9, two hosts for 12 s | 0 | 4.3; 3.3 | 15.3 | Clean |
| Seed 11, where the hand-over took 2.5 s | 0 | 10.5; 8.3 | 29.8 | **One payer of a slow relay was told late** |
| Seed 11 with fewer packets between servers | 0 | 6.3; 3.7 | 21.6 | Clean |

So the slow host's own phones have little margin, and up to 14 of their payers waited 30 to 35 s for *saved*. Of its two leaders one leaves after about 20 s, and its idle phones' dials then brake the heir's host for 10 s. Moving sooner was not tried, as it would also move leaders for a stall of 12 s.

The chain's Raft sends 100 packets a second in a pair, where it sent 450 to 650.

**Costs.** While the third is away, each of the pair opens four TCP connections a second. If the partner is dead too, the chain answers for 30 s and mines nothing, where it fell silent. Payments go on meanwhile, as they do when blocks are paused.

**Tests.** `chain/pairs.rs` and `a_pair_is_led_by_the_one_that_other_machines_answer_sooner`. The replicas' simulation now asserts at every step, under all its faults, that no pair's leader has been replaced.

**Left.** Four replicas form no pair, so with a site lost all three are needed for a read. The leader and any one follower would do, as those two meet every quorum of three. That was not built, as the rig has three sites.
