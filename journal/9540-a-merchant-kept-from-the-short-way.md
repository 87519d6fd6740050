# A merchant kept from the short way

**Problem.** At full size, before any fault, the busiest merchant was 93% of the storm's slowest 1% of paid waits. The relay's own steps blamed the towers. That was wrong:
a busy payee always has some upload out, and its whole backlog is booked to that. The history's batches, and a trace of the merchant's frames on one machine, showed this:

1. A busy payee has always signed a blank draft when it loses coverage. On waking it repeats the signature at once.
2. That draft's letters lay anywhere among the 600 with the same expiry. So most were not yet released when the phone said *ready*, and the relay signed the draft blank.
3. A miss paused all the session's blank drafts for 10 s. So the backlog waited for its locks and took the fourth round trip, and so did the next 3,000 payments.
4. Its first claim after the nap was small, which cut its places from 3,000 to 2,000. The third batch was shown too late, and came 1.5 s after the second.

A change of leader did the same. One late lock also began the pause, and each further one doubled it. A relay that had once been late was kept out of a session's blank drafts for as long as the session lasted.

## What changed

| Change | Why |
| --- | --- |
| The letters of a signed state are shown first, and their releases get a round trip to come | No miss on waking, or under a new leader |
| A late lock pauses only its own relay's letters, for 1 s at first | No stranger's letter can make a lock late. A refused one still pauses all |
| A blank draft leaves out the letters of a relay that is slower now than the draft would wait | The others no longer pay for the miss. The guess is that relay's last time, or twice what its oldest release has waited |
| A payee that claims over 200 a second has 4,000 places once its link is measured | The third batch is ready in time |

Sending the signed draft's letters ahead of the welcome was tried first. A new leader's first flight has only 15 kB, so that would have cost the reveal a round trip.
The releases were then given the 2 s that a lock has. `a_gang_that_gathers_drafts_and_signs_them_at_once_ties_up_one_budget_at_most` failed on that, rightly, as a letter that does not open would hold a wake up as long.

## A slow relay

Six relays in three sites, with two merchants that get half of 250 payments a second. Three times, one relay's frames to the others took 450 ms longer for 3 s.
Development builds played together, once. The new one still paused a late relay for 10 s.

| | before | after |
| --- | --- | --- |
| Batches that took the short way; that missed | 82%; 90 | 91%; 55 |
| Paid waits over 1.6 s | 21.5% | 12.3% |
| The busier merchant's median, ms | 1,503 | 1,326 |
| p99 of all, ms | 2,705 | 2,723 |

**The p99 did not move.** It is the slow relay's own payments, which cross its link three times. Only fewer hops on a trunk would shorten those, and that is a new protocol.
