# Who leads after a jam

**The problem.** `packet_budget.py`'s squeeze [had no margin](11604-one-policy-for-dials.md). It passes with a backlog of 54 s or less. Since the lab remembers its set-up, f65ebb4a had 44, 45, 51 and 53.
Every later run that failed had a second change of leader after the relief, which brings the return of 5,000 phones again.

**The rule: the lead moves only to a replica that is seen to do better.** The logs showed three breaches of it.

| what happened | cause | now |
| --- | --- | --- |
| A new leader handed over 1.5 s after its election, as the chain had not answered it | Its heir had had one lucky answer. The guard against that held only with a replica missing, and a new leader knew nothing of its followers' past | Each replica tells its slowest answer of the last 6 s. That replaces the leader's own memory of its followers, and the longer patience in a pair |
| The same 9 s after the election, with a quarter of all packets lost (61 s) | The heir was late too, but under the limit. A link counted as congested only after three long stalls | If the heir's chain is slow and any of the last four pings to it was late, the two share one trouble. [Knocks](12500-a-leader-that-callers-could-not-use.md) use the same test |
| A new leader fell in its phones' return (70 s) | Its links ended after 3 s of silence, which began an election however slow the clock ran | In a lasting jam the end of a link unseats nobody, and the clock allows 10 s, where it allowed 2.4 to 5 |

That slow clock also held up a group with no leader, whose replicas asked for votes only every 5 to 7 s. They now ask every 2 to 2.5 s, and the later in turn stands back.

**Now** the squeeze has 41, 43, 49 and 52, and the chain's outage had 25 just before the last change. So no run fails, but the margin is still thin.
The rig passed on the way with no missed payment and a clean audit: seeds 4103 and 4106 as it is, 4102 and 4104 with two slow hosts, and 4105 with `--limit 10800`. The final code passed seed 4107 with two slow hosts, and 4108, whose first run had no verdict as a build took the phones' core. No payer went untold in any of those.

**Cost.** A leader that dies in a lasting jam is replaced after 10 s. One that alone lacks the chain stays for up to 6 s more after an outage that all shared.

## A leader with a line, beside a machine with room

At full size, relays on a slow machine kept phones in line for 20 s, though one had a follower on a machine with three idle cores. A leader whose reads of the chain are late bore any lack of CPU for a minute.
It now goes after its usual patience if a follower has two cores to spare and is not jammed itself. **This has not run under load:** the rig's hosts have one core, and it is not known whether that wait was what kept the leader.
The relay with the longest waits had only a follower on the other slow machine, so no rule would have moved it.

## What else was tried

In the 8 s after the relief, calls for a later directory are two fifths of all packets, and TCP to relays a fifth. Raft's links need those seconds to get through the loss. Each row is one run of a throw-away build, two to a set of cores.

| | backlog, s | why not kept |
| --- | --- | --- |
| No change | 70 | |
| No calls for a directory | 44, with leaders after 3 to 6 s | A phone whose relay has moved needs them |
| Leaders stay through the squeeze | 68 | Their answers to all hellos keep the network full |
| They stay, and answer no hello while they hear no follower | 45 | A leader that is cut off cannot tell that from a jam. It would keep phones that block UDP, and stand no sentry |

Fewer or cheaper calls for a directory are the likeliest way to a margin.

**Tests.** `one_lucky_answer_of_the_chain_…`, `in_a_full_network_an_heir_…`, `in_a_lasting_jam_…`, `a_jam_that_has_cost_the_lead_…` and `a_jammed_leader_with_a_line_…`.
Two older ones changed. Tests of a slow heir held the hand-over back by a chain that all lacked, and now do by an old directory, with the same limits. In `in_a_jam_a_leader_bears_…` the heirs of a busy machine have 1.9 cores, where they had 4.

Of the tests that [a review judged weaker](11004-what-the-tests-of-the-second-fixes-left-open.md), `load_tests.rs` now pins the floor of 80 starts a second and the rate's return while phones wait, which takes 5 s. The spare follower's tests bound the fsyncs in every case.
