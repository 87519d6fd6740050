# The runs before 0.6.2

The product's code has not changed since 3c60d36c. Only tests and documents have. The power-cut rig's runs are in [1680](1680-long-power-cut-runs.md).

## The promise check

Release builds, two seeds side by side on 8 cores, with 0.5.0 as the old release. **Every run exits with 1.** Each found all 68 planted lies. P31 is never exercised, and a promise that is not listed held.

| commit | seed | worst p99 lag | no excuse | only the docs | broken |
| --- | --- | --- | --- | --- | --- |
| 41e11c3b | 1 | over 600 ms | 768 | 70 | P1, P3, P8, P9, P11, P15 |
| 41e11c3b | 102511 | over 600 ms | 803 | 79 | The same |
| 3c60d36c | 1 | 57 ms | 762 | 56 | The same |
| 3c60d36c | 2 | 493 ms | 764 | 60 | The same, and P22 |
| 3c60d36c | 3 | 281 ms | 762 | 52 | P1, P3, P8, P9, P11, P15 |
| 3c60d36c | 141054 | 32 ms | 763 | 52 | The same |

In each, 640 cases are P11's payer on a narrow link, and 114 to 158 are P9's dear penalties. Those and the rest have the causes of [905](905-promise-check-runs.md) and [1221](1221-promise-check-runs.md), except these:

| run | what happens |
| --- | --- |
| Both on 41e11c3b | P1: 11 refunds, and one, were not shown in a wake of the drain. The machine's load was up to 340. In the one that was read, that wake was cut off after 5 s, and the next showed the refund. No later run had it. |
| Seed 2 | P22, after a reorg of 83 blocks. A withdrawal that was *cancelled* confirmed, which is known. Another was undone, and stayed *withdrawn* in the history beside a *reversed* line that gave more than its amount back. Not traced further, and it has no test. |
| Seed 141054 | P8: a relay closed the channel of a payer that had gone to sleep as two of its payments were saved, four blocks before an earlier, refunded one expired. The logs were not kept, so the cause is not known. |
| Seed 3, and 60917 on 0.6.1 | `tallyfern-check` fails the part `thief`, as it did in eight repeats of that part. A reorg had undone 60 penalties and others took their place, but it wants each one that was ever noted. In both records all 100 victims' last penalties are in the chain. |

## Seeds

On a12b3be2, after which only the chain's client changed, which the simulator does not use. `docs/figures.md` had them: 4 of 100,000 plain seeds fail, 805 of 5,000 slow ones, and 17 of 8,000
with a cheat. Those four fail on 0.6.1 too, and so do 805 of the same slow seeds.

## Against 0.4.0

Three runs of each commit in turn, on a 32-core virtual machine that ran nothing else. The wait for its host's CPUs was 4 to 17 s a turn. Every audit was clean. [1570](1570-last-runs-of-0.6.1.md) compares a storm.

| a steady network | 79b0479 | 3c60d36c |
| --- | --- | --- |
| Wake to paid p50, ms | 1,040; 1,022; 1,020 | 1,344; 1,347; 1,339 |
| Wake to paid p99, ms | 1,108; 1,091; 1,081 | 1,401; 1,403; 1,428 |
| Wake to paid p99.9, ms | 1,302; 1,394; 1,249 | 1,919; 2,145; 2,007 |
| Pay to saved p99, ms | 1,249; 1,241; 1,238 | 1,248; 1,249; 1,247 |
| Server CPU for a payment, ms | 4.2; 4.3; 4.0 | 4.8; 4.4; 4.3 |
| Phones' CPU, s | 60; 64; 60 | 73; 67; 67 |
| Bytes to the disk for a payment, kB | 40; 44; 41 | 42; 41; 42 |
| Towers' memory, MB | 372; 375; 375 | 420; 423; 421 |
| `scenario breach`: penalized, of 20,000, and in how many blocks | All, in 10 | All, in 10 |

So the fixes since 0.4.0 cost a payee one round trip, phones about 12% more CPU, and towers 12% more memory. The servers' CPU and disks show no clear difference.

## CI

It failed on 41e11c3b, at a load of over 200, in six tests with three causes: [1571](1571-a-log-that-a-child-kept.md), [1640](1640-a-long-last-visit.md) and [1641](1641-a-phones-close-taken-for-a-trunks.md). It passed on 3c60d36c in 13 minutes.
From a fresh clone of 78d78677, the README's commands installed the program and ran the demo.
