# Pacing rounds, and staggering flushes

## Problem

At 600 batches/s a group, a batch of five 600-byte values cost about 700 µs of CPU over its three
replicas. In the profile 62% was in system calls, 24% in `fdatasync` alone, and the largest item outside
the kernel was the memtable's search, at 5%. The cost is in the round, not in what it carries. Forty groups would also ask for 72,000
fsyncs/s, twice what the machine gives.

## Options

`measure commits GROUPS 600`, alternately, three runs each. The machine was shared, and overloaded
during the runs of 40 groups.

| | 3 groups: CPU µs a batch | p50 ms | 40 groups: CPU µs | p50 ms |
| --- | --- | --- | --- | --- |
| A round for every proposal | 664–736 | 0.8–0.9 | 321–438 | 8.0–16.0 |
| Hold proposals during the leader's own fsync | 542–690 | 0.8 | 352–392 | 10.0–10.8 |
| A round every 2 ms | | | 410–461 | 9.6–11.0 |
| Every 4 ms | 419–541 | 2.3–2.5 | 392–411 | 11.0–13.3 |
| **Every 8 ms** | 290–396 | 4.8–5.0 | 304–344 | 8.3–9.5 |

The guess was 4 ms, which just fits the fsync ceiling. At full size it gained nothing, since a
saturated disk batches about that much by itself. 8 ms costs eight commits about 32 ms on a quiet
machine, nothing on a full one, and leaves over half of the fsyncs to others. A leader may save up
four rounds, so light traffic does not wait.

## The tail

With 40 groups p99 was over 200 ms at any pace. All 120 memtables filled together and flushed 2 GB at
once. Drawing each one's size from 6–24 MiB took p99 from 203–243 ms to 26–27 ms (alternately, three
runs, 4 ms rounds).

## Bursts

Thirty 6 MB batches at once caused an election: 32 messages in flight were more than a link may queue.
Proposals now wait in a backlog while 16 MiB are uncommitted, and a link's queue holds a full window
of the largest messages.

## Result

| Load | CPU | p50 | p99 | Worst |
| --- | --- | --- | --- | --- |
| 1 group, 50 batches/s | 0.06 cores | 0.7–0.8 ms | 1.2–12 ms | 67 ms |
| 40 groups, 600 batches/s each | 7.7–8.1 cores; 319–336 µs a batch | 8.8–9.9 ms | 20–26 ms | 101 ms |
| 40 groups, idle (one run) | 0.16 cores; 33 MB | | | |

No run had an election. Eight such batches a payment would be 2.6 ms of CPU, well over the 1.4 ms that
a whole payment may cost. Fewer commits and bytes a payment, or fuller rounds, must close that gap.
