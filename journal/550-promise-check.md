# The check of the promises joins the project

`tools/promises/` has the list P1 to P31 and the check that 0.4.0 failed. It shares no code with the fixes.

**New parts, and whether they see their bug on 0.4.0.**

| part | on 0.4.0 |
| --- | --- |
| `leader-chain`, `leader-peer`, `leader-towers` | Fail: 25 late refunds and 82 late wakes |
| `letters` | Fails: 14 of 20 sound payments are refunded |
| `requests` | Fails in all seven places |
| `reveals` | Pays all 144, as its claim is a round trip shorter. The planted lie then has no place. |
| `upgrade`, `deep-reorgs`, `full-disks`, `power-cuts`, `thief` | Not run. In a trial on cc71ff8, replicas logged 89 refused writes, and 75 power cuts had unsynced pages. |

**One rule was replaced.** Any delivery in a wake that began past the cutoff was a finding. But a payee that has sent its reveal cannot take it
back, and must finish. A history has no reveals, so the check now allows a later finish only if the wakes that began by the cutoff had three whole
round trips with the relay up. That is the least that a reveal takes, and no proof of one: the simulator checks the reveal itself. In `reveals`, all 48
wakes of 2.7 round trips are refunded, and all 48 of 3.3 finish later. A planted delivery after 2.7 is found.

**Three of the docs' excuses are gone** with their limits: two for deliveries past the cutoff, and one for an expiry in a stall. Backlogs are still
held to 0.4.0's table.

**What failed.** My first `letters` passed on 0.4.0. The sound letters had a later cutoff than the others, so they were shown once those had passed theirs.

**Not done.** No relay lies, beyond publishing revoked states. No wallet's disk fills or loses power, nor does the chain's fill. No reorg drops a
transaction for good. Only 0.4.0 is upgraded.
