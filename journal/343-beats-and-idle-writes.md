# Longer beats, and writes that nobody waits for

**Problem.** A payment took 5.5 fsyncs, against a target of 3. Their number follows the beats, not the payments.

## Towers

Only a claim record or a place keeps a payee waiting. Side by side at a load of 46, once:

| | fsyncs | towers' CPU, µs | wake to paid p50, ms |
| --- | --- | --- | --- |
| A write at each beat of 8 ms | 5.6 | 968 | 1,269 |
| A beat of 24 ms | 4.2 | 596 | 1,290 |
| **Other writes wait up to 50 ms for company** | 4.2 | 746 | 1,276 |

## Beats

Six relays at 75 payments a second each, on two machines of 8 cores, 55 s a run. All audits were clean. Bytes include the log's first growth.

| relays', towers' beat | fsyncs | CPU, ms | kB to the device | wake to paid p50, ms | p99 |
| --- | --- | --- | --- | --- | --- |
| 8, 8, on the old store | 5.9 | 5.99; 6.21; 7.07 | 137–144 | 993–1,015 | 1,066; 1,179; 1,285 |
| 8, 8 | 4.2 | 5.73; 5.85 | 48–49 | 979–981 | 1,024; 1,029 |
| 12, 8 | 3.1 | 5.36 | 39 | 1,007 | 1,063 |
| 14, 8 | 2.8 | 4.88 | 37 | 1,026 | 1,103 |
| 16, 16 | 2.4 | 3.92 | 35 | 1,033 | 1,106 |

Both are now 14 ms, which is about the shortest that meets the target. That pair has not run on a quiet machine. The other rows differ only in the
two constants `BEAT`. An urgent path at relays was not built: with tills always awake, most beats would have something urgent.

## CPU is missed

Side by side at a load of 50, 0.3.0 took 4.44 ms a payment and today's code, with the new flights, 4.52. The target is 2.0. The same run had 139
and 27 kB, and 2.7 fsyncs. The profile is flat, and looks bound by cold caches:

| % of all | | of which |
| --- | --- | --- |
| Leaders' logic and sockets | 44 | Cryptography 12, allocation and trees 9, kernel 8 |
| Replication | 34 | Kernel 11, zstd 6, allocation 4, the map of changes 3, Tokio 3 |
| Towers | 19 | Kernel 4; nothing else above 3 |

The logic alone takes 2 ms. mimalloc gained 2%. Deltas in the entries themselves would take part of zstd's and the allocator's share.

## A tower's upload benchmark

It is bound by the CPU of the tower's logic. A channel's first upload takes two signature checks and a key agreement, which were over half of
the profile while channels were new; 0.3.0 added one of those checks. After that, cache lookups and allocation lead, and hashing the
stamps' chain is about 7% of that thread. This was not mended, and the comparisons disagree. On one machine the new store took 6 million uploads
in 150 s, and the old had not finished in 170. Side by side at a load of 60, with the longer beat, it was 13% slower.
