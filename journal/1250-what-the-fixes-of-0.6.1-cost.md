# What the fixes of 0.6.1 cost

3bc66b6 (0.6.0) against ccbccab, release builds, in turn on a 32-core virtual machine that ran nothing else. The wait for its host's CPUs was 2 to 26 s a turn.
**ccbccab is not the release.** Later changes were not measured, among them a claim's margin ([1260](1260-a-margin-counted-twice.md)) and the hand-overs of sick leaders.

```sh
tallyfern scenario headline --scale 0.05 --seconds 60 --loss-percent 3.5 --tower-history 0 --out H    # 5 minutes
tallyfern scenario breach --out B                                                                     # 3 minutes
```

All eleven runs had a clean audit, and no crash. Every headline run exited with 3, for the bold figures, and every breach with 0. The third breach of 0.6.0 was left out for time.

| the headline, with its failed machine | target | 3bc66b6 | ccbccab |
| --- | --- | --- | --- |
| Payments missed, of 265,000, about 18,000 of them delivered in scripted time | 0 | 0; 0; 0 | 0; 0; 0 |
| Channels closed | 0 | 0; 0; 0 | 0; 0; 0 |
| Script lag p99, ms | 100 | 2; 2; 2 | 2; 2; 2 |
| Wake to paid p50, ms | | 1,332; 1,339; 1,352 | 1,319; 1,360; 1,363 |
| Wake to paid p99, ms | 2,050 | **2,587; 2,800; 2,424** | **2,371; 2,607; 2,598** |
| The same, after the storm's peak | | 1,780; 1,901; 1,841 | 1,805; 1,988; 1,830 |
| Wake to paid p99.9, ms | 4,750 | 2,979; 3,385; 2,921 | 2,896; 3,326; 2,964 |
| The failed machine's phones, longest, ms | p99 + 1,500 | 3,326; 3,624; 3,436 | 3,299; 4,040; 3,380 |
| Pay to saved p99, ms | 1,350 | **1,382; 1,399**; 1,329 | 1,327; **1,370; 1,368** |
| Delivered, of 250 that raced their cutoff | | 138; 136; 138 | 138; 138; 138 |
| Server CPU for a payment, ms | | 4.9; 5.4; 5.0 | 4.9; 5.7; 5.0 |
| Bytes to files for a payment, kB | | 32.6; 40.3; 33.4 | 33.3; 33.3; 32.7 |
| Bytes to the disk for a payment, kB | | 41.1; 49.2; 42.4 | 42.1; 41.5; 41.8 |
| Phones' bytes for a payment | | 5,905; 5,850; 5,810 | 5,975; 6,048; 6,046 |
| IP bytes a wake, kB | | 22.8; 22.8; 22.7 | 22.7; 22.8; 22.9 |
| Largest replica, MB | 300 | **316; 309; 313** | **325; 325; 323** |
| Drain, s | | 126; 119; 121 | 126; 133; 136 |

| `breach` | target | 3bc66b6 | ccbccab |
| --- | --- | --- | --- |
| Penalized | 20,000 | All, twice | All, three times |
| Blocks to the last penalty | 12 | 10; 10 | 10; 10; 10 |

Waits, CPU and bytes on disk show no difference. The largest replica is about 4% larger, phones' bytes 3% more, and the drain about a tenth longer. None of that was traced.

**What this does not show.** The servers used one core, so nothing was overloaded, and 0.6.0 closed no channel either. These runs do not test the fixes of
[1060](1060-closes-in-an-overload.md). A lag of 2 ms leaves room for a far larger scale, but six runs of one did not fit the time.

A trial of the commands, with 0.6.0 on a busy machine, had clean audits too: the headline at `--scale 0.001 --seconds 20`, which missed targets for its waits, and `breach --scale 0.01`.
