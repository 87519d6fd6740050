# One line for new work

## Problem

The relay put new payments off for 50 ms whenever 512 inputs were waiting. In `overload` that did the opposite of its
purpose: claims had a p99 of 18 to 25 s, and the leader stood down once or twice over a batch above 32 MiB.

When a pause ended, every waiting payer's update was made in one turn, which took seconds. Phones took the silence
for a dead relay and dialled again, which made more work.

## Choice

Work that has begun never waits, so its messages stay quick. What waits is the *start* of work: passing releases on, and
taking offers. One line holds both, nearest expiry first and offers last. It moves at a bounded rate, and stops while the
driver has not got to the end of its inputs for 30 ms. A count of inputs misled, since one trunk update costs as much as
hundreds of pings.

Holding back the letters instead would be cheaper still, but a wallet with no letters thinks that it is done, and sleeps.

| `overload` | claims' p99 | refunds' p99 | needless elections | MB, three replicas | load |
| --- | --- | --- | --- | --- | --- |
| Before | 18.5 s, 24.8 s | 13.4 s, 11.8 s | 2, 1 | 1,139, 1,308 | 48, 50 |
| One line | **2.8 s**, 0.57 s, 0.94 s | **2.3 s**, 0.29 s, 0.32 s | 0 | 485–495 | 46, 30, 66 |
| With the two changes below | 0.44 s | 0.23 s | 0 | 473 | 42 |

## A wrong guess

The first `storm` failed, and the next, with the line, passed. That proved nothing: the old code passed too once the
machine was quieter, and the new code failed on a busier one. The failures are the runs in which the phones' own
process was starved, as `link_lag_ms` shows.

| `storm` | links' lag, p99 | wake-to-paid p99 | missed | closes | audit |
| --- | --- | --- | --- | --- | --- |
| Before | 841 ms | 34.9 s | 5,003 | 5 | 974 violations |
| Before | 18 ms | 11.8 s | 0 | 0 | clean |
| One line | not kept; events' lag 11 ms | 11.7 s | 0 | 0 | clean |
| One line | 1,864 ms | 50.2 s | 66,863 | 120 | 56,143 violations |
| With the two changes below | not kept; events' lag 220 ms | 16.4 s | 0 | 0 | clean |

## Slow relays

To starve only the relays, they were stopped for 7 ms in every 10. They then deliver about 3,300 payments a second, and
the storm brings 167,000, so some must miss the 30 s. What counts is which, and at what cost.

| | missed | closes | delivered, of 20,000 at one cutoff | load |
| --- | --- | --- | --- | --- |
| Before | 86,162 | 27 | 65 | Side by side with the next |
| One line | 44,394; 19,116 in another run | 0 | 0; 49 | 50; 51 |
| With the two changes | 39,924 | 0 | 3,790 | 75 |

At full speed about 8,300 of those 20,000 are delivered. The line alone did not put them first. Two likely causes were
changed together, so their shares are not known:

- One urgent payment took its payee's twenty others along to the head of the line. Now they wait their turn.
- The rate assumed a fast machine, so each pause was followed by far too much work. Now the price of a start rises
  by half in each 100 ms with an overload, and falls by a tenth in each without.

The rising price has a cost. With 1,000 wakes a second on one relay and no urgent payments, side by side at a load of 87,
wake-to-paid p99 was 1.0 s without the two changes and 2.2 s with them (one pair). Only the price acts there. Whether the
first change alone keeps urgent payments first has not been measured. The rising price was taken out again.
