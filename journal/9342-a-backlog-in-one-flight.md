# A backlog in one flight

In the shape `nap` of `tools/measure/calm_waits.py` a merchant is paid about 300 times a second, and sleeps for 5 s. Its letters of that time waited 2,262 ms at the median, and the aim was 1,700.

## Slices were the wrong cure

The plan was to release the backlog in slices as the phone opens it. But a channel takes one update in a round trip, so each slice would make the next one later.
A trace showed that the time went on round trips, and little of it on opening letters:

1. The greeting could have only 15 kB, as the phone's address was not proved. The rest came a round trip later, and in a window that had to grow.
2. The backlog was too long for a [blank draft](../docs/reference/protocol.md#blank-drafts), so it took the fourth round trip.

## What was built

- A busy payee saves up three times the bytes that it sends, and its next greeting may use them. That is the ratio which any address gets, so a phone still cannot turn its relay on a stranger for more.
- Its hello has the rate that it last measured, as a first flight of that size has to be paced.
- Its blank draft goes behind the backlog, and has as many letters as a state holds.
- It keeps over a nap the places that it had while awake.

The lab's links of frames model the transport's windows, so they had to learn the first of these.

| one run each, in ms | backlog: median | p99 | while awake: median | p90 |
| --- | --- | --- | --- | --- |
| Before blank drafts | 2,262 | 2,716 | 1,503 | 1,916 |
| With them, the first flight, and the blank draft after the greeting | 2,098 | 2,583 | 1,281 | 1,757 |
| With the draft in the greeting | 1,839 | 2,369 | 1,264 | 1,653 |

So **the aim was missed.** The later builds were of the dev profile, on a busy machine. The links were of frames, and the shape was not run with real packets.

**What is left.** One state holds about 1,570 of the generator's payments, as small and large ones do not share a lock. The rest of a longer backlog takes another round trip.
The last stage takes about 700 ms: 118 kB of uploads, 50 kB of diary pages, 100 to 180 ms at the towers, and the trunks' verdicts.

## A new leader cancelled a large claim

At full size the busiest merchant once stalled for 6.5 s, when its relay handed the lead back. The new leader knew nothing of its appetite, and showed it only 128 of the letters in its standing claim.
A phone cancels a claim whose letters it lacks, and then both ends were wary for 10 s. That was inferred from the logs, and then reproduced in the simulator.
For its first minute a leader now takes a standing claim as proof of the link, and shows all its letters.
