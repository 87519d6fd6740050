# A leader keeps keys, and reads records

## Problem

At 50,000 channels and 300,000 held payments, each with both its records, a new leader took 1.43–1.47 s to load, and three
replicas took 1,241 MB, nearly all in the two that had led. The targets are 2 s for a whole failover, and 300 MB.

The first guess was that the leader held the state twice, as bytes and decoded. It did not: the bytes are on disk.
They come to 143 MB: 926 for a channel, 157 for a payment and 164 for mail.

## Options

| option | memory | takeover |
| --- | --- | --- |
| Warm followers | As much on all three | Almost none, but followers decode and index every change. Not built. |
| Bytes in memory, decoded on use | About 345 MB on paper: records, map nodes at two thirds full, indexes, memtables | Still a full scan. Not built. |
| Indexes in the store too | Least | None, but more writes for each payment, and a migration. Not built. |
| **Keys and indexes in memory, records read from the store** | 125 MB after a load | 0.53–0.61 s at a load of 37 |

Most of the old 1.4 s seemed to be one-by-one insertion into large trees. Now three threads each read a table, and
index in bulk the records that only wait. What is left is mostly cache misses.

A record may leave memory only when the store has its last change, and the store trails the commit. The leader raises a
replicated counter now and then: a state that shows it has everything before it. A state of a later term is never taken.
The simulator runs with no resident records on half of its relays, and three on the rest.

## What it costs

A read takes 13–28 µs, and a payment that has waited needs about four. Smaller blocks were tried on the same
records, one run each at a load of about 200:

| block | filter | µs a read, by table |
| --- | --- | --- |
| **32 KiB** | no | 14, 13, 14 |
| 8 KiB | no | 6, 9, 12 |
| 8 KiB | yes | 11, 14, 17 |
| 4 KiB | yes | 6, 8, 11 |

That is at most 30 µs a payment, and loads were slower in all three, so the blocks stayed. Filters came later, with more levels (122). The page cache now holds what
the process held; the kernel can take that back, at the price of disk reads on the leader's thread.

## What went wrong

The first full run had a replica of 792 MB. The set-up stops the chain, so followers stood sentry, and a sentry read from
one view for good. fjall keeps every memtable that is newer than a view. A sentry now copies the channels.
