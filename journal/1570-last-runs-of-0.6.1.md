# The last runs of 0.6.1

All on release builds of 6edf5a9.

## The promise check

Two seeds side by side on 8 cores, with 0.5.0 as the old release. **Both exit with 1.** Each found all 65 planted lies.

| seed | worst p99 lag | no excuse | only the docs | broken |
| --- | --- | --- | --- | --- |
| 1 | 19 ms | 762 | 55 | P1, P3, P8, P9, P11, P15 |
| 60917 | 518 ms | 762 | 58 | The same |

## The headline, whole

`tallyfern scenario headline --scale 0.05`, on 8 cores of its own while the machine's load was up to 38. The audit was clean, none was missed, and the lag was 3 ms.
One channel closed: its phone was awake for 0.8 s and vanished in mid-claim. It missed two targets: a p99 of 2,422 ms against 1,450, and a replica of 333 MB against 300.
So the 381 late payments of [1111](1111-a-headline-and-an-upgrade.md), at a lag of 3.8 s, did not come back on a machine with room.

## Against 0.4.0

Three runs of each commit in turn, on a 32-core virtual machine that ran nothing else. The wait for its host's CPUs was 13 to 115 s a run. Every audit was clean, and every run exited with 3, for the bold figures.

```sh
tallyfern scenario headline --scale 0.2 --seconds 60 --loss-percent 3.5 --tower-history 0 --out H    # 8 minutes
```

| | 79b0479 | 6edf5a9 |
| --- | --- | --- |
| Payments missed; channels closed | None | None |
| Script lag p99, ms | 2; 2; 2 | 2; 2; 2 |
| Wake to paid p50, ms | 1,217; 1,196; 1,141 | 1,409; 1,392; 1,389 |
| Wake to paid p99, ms | **3,325; 2,967; 4,642** | **2,855; 2,771; 2,816** |
| The same, after the storm's peak | 1,955; 1,854; 1,734 | 2,048; 2,130; 1,933 |
| Wake to paid p99.9, ms | 3,514; 3,951; **6,029** | 3,121; 3,335; 3,476 |
| The failed machine's phones, longest, ms | 4,177; **5,165; 6,640** | 4,078; 4,089; 4,194 |
| Pay to saved p99, ms | 1,312; 1,336; **1,385** | 1,325; 1,317; 1,322 |
| Relays' CPU, s | 624; 612; 595 | 332; 322; 320 |
| Towers' CPU, s | 66; 63; 62 | 58; 53; 53 |
| Server CPU for a payment, ms | 9.5; 9.3; 9.0 | 5.4; 5.2; 5.1 |
| Bytes to the disk for a payment, kB | 88; 90; 97 | 45; 48; 43 |
| Phones' bytes for a payment | 5,698; 5,686; 5,709 | 6,024; 6,013; 6,016 |
| IP bytes a wake, kB | 21.0; 21.0; 21.6 | 21.1; 21.1; 21.0 |
| Largest replica, MB | 287; 294; 292 | **304; 306; 303** |

The median wait is 0.2 s longer, phones send 6% more, and a replica is 4% larger. Servers take 44% less CPU and write half as much, probably as no payment is locked in advance any more. That was not traced.
