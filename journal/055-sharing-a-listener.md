# Sharing a listener's memory and its owner's time

## Problem

Each connection had limits, and all of them together had none: 17,000 phones could hold 256 KiB of an
unfinished frame and 2 MiB of unread answers each.

One connection could also fill the queue of 1,024 events. The relay takes a half-full queue for
overload and holds new payments back. On a loopback cluster (debug build), one stranger that pinged
without pause kept an honest payment from finishing for the whole 90 s that the test waits.

## Memory

| When the budget runs out | Verdict |
| --- | --- |
| Stop reading | Hoarders then stall everybody |
| Refuse the newcomer | Hoarders then shut out every large upload |
| Cut off the largest | Many small hoards beat one honest merchant's greeting |
| Cut off the longest holder | Chosen. Sound buffers empty all the time |

Only the last was built. The budget is 128 full queues, 256 MiB for phones. It counts lengths, so
leftovers are copied out of large allocations, and a queue counts at its peak until it is written.

## Time

A bound on each connection's events in the queue would still let a flood make a turn for every frame,
and uncommitted turns count as overload too. So each accepted connection is paced instead: 2 MiB or about
1,000 frames a second for a phone. With the same flood, and other strangers besides, 29 rounds of one
payment each way took 127 to 314 ms (one run, on a loaded machine).

Many connections at once can still overload a relay. That needs a limit for each source address.
