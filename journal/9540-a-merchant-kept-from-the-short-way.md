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

## A nap

**In both tables only the later build has [the lab's single turn for all that waits](9542-a-beat-that-waits-for-commits.md#two-differences-between-the-lab-and-a-phone).** That shortens a merchant's waits by itself, and its share was not measured apart.
By the spread of a large batch's verdicts, which fell from about 160 ms to 55, it is 100 ms or more of the nap's gain.

Four relays in three sites, and a merchant with 300 payments a second that sleeps for 7 s. Release builds of 52e9eb8c and b18a4872 played together, on two seeds.

| ms | before | after |
| --- | --- | --- |
| The backlog: median | 1,839; 2,064 | 1,578; 1,998 |
| The backlog: p99 | 3,211; 3,473 | 2,028; 2,474 |
| Payments of the next 3 s: p90 | 2,574; 2,960 | 1,550; 1,830 |

None of these runs had a miss, so their gain is from the places and the lab's turn. The miss was seen in the trace, and the simulator's `flights::merchants` has it after a nap and after a takeover. Both tests fail without the change.

## A slow relay

Six relays in three sites, with two merchants that get half of 250 payments a second. Three times, one relay's frames to the others took 450 ms longer for 3 s.
Development builds played together, once. The earlier one also wrote a trace of its merchants' frames, and the later one still paused a late relay for 10 s.

| | before | after |
| --- | --- | --- |
| Batches that took the short way; that missed | 82%; 90 | 91%; 55 |
| Paid waits over 1.6 s | 21.5% | 12.3% |
| The busier merchant's median, ms | 1,503 | 1,326 |
| p99 of all, ms | 2,705 | 2,723 |

**The p99 did not move.** It is the slow relay's own payments, which cross its link three times. Only fewer hops on a trunk would shorten those, and that is a new protocol.

## The targets for three round trips

`tools/measure/calm_waits.py`, shapes `calm` and `nap`, with a release build of b18a4872 on seeds 9545 to 9547. All six audits were clean.

| ms | three runs | target |
| --- | --- | --- |
| Paid, at a wake with an outbox: median | 1,278; 1,270; 1,283 | 1,200, missed |
| The same: p99 | 1,353; 1,329; 1,360 | 1,400 |
| Saved, an outbox beside letters: median | 698; 698; 697 | 700 |
| The same: p99 | 1,589; 1,564; 1,593 | 1,000, [missed](9541-why-saved-has-a-tail.md#a-short-lived-payment-beside-letters) |
| The merchant's backlog: median | 1,787; 1,601; 1,909 | 1,700, met once |
| Batches that took the short way, in `calm` | 3,425 of 3,442, and none missed | 95% |

**What stands in the way.**

- A merchant that falls asleep with its signature on the way must finish that update first, so its backlog takes four round trips. What does not fit one state takes about 450 ms more.
- In the full-size storm, 7% of paid payments share a wake with a letter near its cutoff. R32 allows those no blank draft, and their median is 1.85 s. So a p99 of 1.5 s is out of reach on that traffic, even with no fault.
- Trunks are unchanged. Each of their three commits guards a signature or a promise to lock, so none can go ahead.
