# A headline run cut short

The main job had no clean audit on long margins, two-tower claim records, the diary and the summons. A run at `--scale 0.05` had failed
in its set-up, and c60de267 was meant to fix that. **These runs show that the set-up passes. They give no audit.**

a64d8685 (0.6.2) and 635c6ea0 ran in turn, three times each, on a virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GB and ext4.
The wait for its host's CPUs was 1 to 4 s a run.

```sh
cargo build --release -p tallyfern
timeout -k 5 280 target/release/tallyfern scenario headline --scale 0.05 --seconds 60 --tower-history 200000 --out o
```

The storm and the towers' history were shortened so that six runs would fit in 25 minutes. The limit of 280 s was a wrong guess:
[1250](1250-what-the-fixes-of-0.6.1-cost.md) had already found that such a run takes five minutes. The limit ended all six runs in their drain, with exit code 124 and no report.
So there is no figure for payments missed, for waits, or for a payment's CPU, disk bytes and bytes on phones' links. `scenario breach` was not run.

| from the progress line at 4:30 | a64d8685 | 635c6ea0 |
| --- | --- | --- |
| Saved | 265,193; 265,213; 265,225 | 265,190; 265,189; 265,216 |
| Received | 222,907; 235,864; 251,931 | 198,655; 193,131; 223,529 |
| Decided | 94,241; 105,954; 120,356 | 76,857; 72,739; 95,689 |
| Received a second | 2,211; 2,600; 2,783 | 2,194; 2,387; 2,656 |

| over the 280 s | a64d8685 | 635c6ea0 |
| --- | --- | --- |
| CPU of the whole machine, phones and set-up included, s | 1,944; 1,971; 1,972 | 2,351; 2,334; 2,356 |
| Block height at a warning that no block is being committed | 309; 333; 318 | 401; 403; 397 |

No drain had stalled. At the medians, 635c6ea0 had used 19% more CPU and received 16% fewer payments, which is about 15 s of the drain.
The extra CPU was not traced, and it is not a figure for the servers alone.

Replicas of both commits gave that warning in every run. It came about a minute before a killed replica was reported as unreachable,
so probably around the end of the set-up. Only the last four matching lines of the logs were kept, and the runs' folders are gone.

The next attempt should allow ten minutes a run.
