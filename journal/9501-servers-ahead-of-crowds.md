# Servers ahead of crowds

Four places where a crowd's load came back at the servers, beside those of [9500](9500-what-a-waiting-phone-costs.md). All were found by reading or in the logs of runs at full size. **None was timed by itself.**

| place | what happened | now |
| --- | --- | --- |
| Towers' offers | Behind a backlog every claim stands for 5 s and is offered, which took 40% of the towers' time ([9401](9401-towers-say-their-backlog.md)). In a group of four, a tower made up to 12 key agreements and checked a stamp up to 6 times for one record | It does each once, and keeps the result. An offer of a revoked state is refused before it is examined. R15's timing and every reply are as before |
| The chain's seats | The most silent of 4,096 made room. At 3,000 callers a second that is anybody who has been silent for 1.4 s, and a follower asks about once a second | Followers go last. Anybody can follow, so that holds for half of the seats |
| The chain's followers | If the leader took 200 ms to greet, each caller was also brought through Raft's port, and a dial that failed was repeated ten times a second | 64 at once, and the pause doubles to 2 s. This has no test |
| Detours | In a jam a way through a follower wins its trial by luck. The third run took 1,000, over the links that Raft lacked | None while both the chain's reads and commits are late. A leader that is only cut off has quick commits, and still takes them |

Offering later would have been simpler than remembering, but it changes R15.

## A relay's longer wait counts once

9401's mend for a relay that calls itself busy now has its scripted test. The second group still has its usual two round trips, so such a relay holds a record for up to 5.3 s in all.

The test of [a lying relay's silences](../crates/sim/tests/cheats/silences.rs) then showed the same trick by another word, once the new pauses had moved its course: a relay that announced a long frame
just before the second try made the link seem narrow, and held a claim for 7.4 s. A second try now allows for a narrow link only if the phone has timed one.
