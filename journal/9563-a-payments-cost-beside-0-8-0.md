# A payment's cost beside 0.8.0

## CPU

A release build of 3e7233da (0.8.0) and both builds of 8d448a79 played at once on 32 cores of their own, with data in memory and a fresh seed each time. All audits were clean.
The host was busy in the first two storms.

    tools/measure/shapes.py OLD storm --seed SEED > s.jsonl
    tools/measure/cpu_per_payment.py s.jsonl OLD RELEASE SERVERS --dir FOLDER_IN_MEMORY

| Servers' CPU for a payment, µs | 0.8.0 | release | `build-for-servers.sh` | target |
| --- | --- | --- | --- | --- |
| `storm`, seeds 30624, 14424 and 7346 | 4,968; 4,563; 4,536 | 3,628; 3,392; 3,334 | 3,284; 3,062; 2,896 | |
| over 0.8.0's | | 0.73; 0.74; 0.74 | **0.66; 0.67; 0.64** | 0.5 |
| `steady`, seeds 24448, 12766 and 20466 | 4,738; 4,868; 4,723 | 4,059; 4,116; 4,045 | 3,599; 3,610; 3,551 | |
| over 0.8.0's | | 0.86; 0.85; 0.86 | **0.76; 0.74; 0.75** | 0.6 |

The median from wake to paid was 1.05 to 1.14 s in the storm, where 0.8.0 had 1.43 to 1.50. When steady it was 1.00 to 1.02 s, against 1.33 to 1.36. 0.8.0 was not built by a profile, so the release column is the like for like.

A build by profile with one codegen unit was tried beside these. Its counting build took 8 minutes in place of 4, and it was stopped after 13, so its gain is not known.

## Counts

0.8.0 and the servers' build of a slightly later commit played `steady` at once, one time, on 12 cores and a disk. System calls are `perf stat`'s, over 31 s at all replicas and towers. The other rows are the lab's report.

| For a payment | 0.8.0 | now | target |
| --- | --- | --- | --- |
| System calls | 85 | 75 | 50 |
| kB to files, with the logs' first growth | 54 | 54 | 30 |
| Fsyncs | 3.2 | 3.0 | |
| Messages to towers | Not in its report; 23 in an earlier profile | 14.3 | 8 |

In `--test costs`, where nearly each input has a turn of its own, leaders write 57 rows and allocate 662 times. Towers write 69 rows and allocate 469 times. The targets for all servers together were 60 and 800.

**Every target is missed.** [9562](9562-a-flat-profile.md) has what stands in the way.

## Beside LDK

`compare/` at de2f7974, twice, on cores of its own in a busy machine. Each figure is the median of five runs.

| LDK's CPU for a payment, over ours | phones awake | phones waking | 0.4.0, waking |
| --- | --- | --- | --- |
| Singly | 2.4; 2.3 | **1.7; 1.6** | 2.9 |
| In fives | 6.0; 6.9 | **4.6; 5.5** | 8.8 |

The target of 4 is met in fives, and missed singly. The two phones take two thirds of a single payment's CPU. Their links carry 11.8 kB for it against LDK's 7.7, and 3.0 against 6.9 in fives.
The margin has shrunk since 0.4.0. The releases between were not measured, so it is not known which change cost what. Of a waking run's samples, signatures are 27%, and the keys that a waking phone agrees anew with its towers 7%.
