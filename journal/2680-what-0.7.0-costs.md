# What 0.7.0 costs

[2320](2320-a-headline-run-cut-short.md) saw a whole machine use 19% more CPU than with 0.6.2, in runs that gave no audit and no figures by role.
**On the workload below, servers spend 31% more CPU on a payment, and three quarters of the rise is at the towers.** The waits are about the same.

## Method

a64d8685 (0.6.2) and 0b5db841 ran in turn, three times each with no warm-up, on a virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GB and ext4.
Each commit generated its own script. The two files differ, and each gave 57,581 payments, of which about 32,300 were delivered in the scripted minute.

```sh
cargo build --release -p tallyfern
target/release/tallyfern generate --seed 8123 --phones 20000 --relays 8 --towers 12 --rate 600 --seconds 60 --rtt-ms 300 > s.jsonl
target/release/tallyfern run s.jsonl --out o
```

## All six runs

Every run had exit code 0 and a clean audit, with no payment missed, no channel closed, no change of leader and no warning in a server's log.
The machine's host was busier during the third pair. CPU and writes are those of the scripted minute, and a role's figure is the sum over its processes.

| | a64d8685 | 0b5db841 | ratio of medians |
| --- | --- | --- | --- |
| Relays' and towers' CPU for a payment, ms | 3.50; 3.53; 3.80 | 4.62; 4.38; 4.66 | **1.31** |
| Towers' CPU, s | 17.4; 17.1; 19.4 | 43.7; 41.6; 44.5 | **2.52** |
| Relays' CPU, s | 95.7; 96.9; 103.4 | 105.4; 100.1; 106.1 | 1.09 |
| The chain's CPU, s | 1.47; 1.41; 1.48 | 1.84; 1.61; 1.63 | 1.11 |
| Phones' CPU, s | 74.1; 72.6; 79.7 | 89.5; 86.2; 89.6 | **1.21** |
| Phones' traffic, MB | 273; 274; 273 | 357; 356; 359 | **1.31** |
| Wake to paid p50, ms | 1,674; 1,691; 1,701 | 1,695; 1,684; 1,708 | 1.00 |
| Wake to paid p99, ms | 2,080; 2,358; 2,387 | 2,363; 2,337; 2,396 | 1.00 |
| Wake to paid, longest, ms | 2,384; 2,415; 2,420 | 2,420; 2,422; 2,418 | 1.00 |
| Pay to saved p50, ms | 628; 630; 633 | 630; 628; 633 | 1.00 |
| Pay to saved p99, ms | 1,641; 1,654; 1,660 | 1,657; 1,651; 1,661 | 1.00 |
| Script lag p99, ms | 2.04; 2.23; 2.34 | 2.23; 2.12; 2.44 | 1.00 |
| Written to files for a payment, kB | 29.8; 29.9; 30.0 | 44.6; 44.7; 44.4 | **1.49** |
| Written to the device for a payment, kB | 39.7; 40.4; 41.2 | 55.3; 55.4; 55.9 | **1.37** |
| Fsyncs for a payment | 2.77; 2.78; 2.77 | 2.85; 2.85; 2.86 | 1.03 |
| Updates stored at towers, thousands | 338; 334; 340 | 326; 322; 327 | 0.96 |
| Towers' disk space, MB | 217; 216; 220 | 805; 886; 805 | **3.72** |
| Towers' peak memory, MB | 408; 408; 409 | 802; 789; 801 | **1.96** |
| Relays' peak memory, MB | 1,282; 1,264; 1,281 | 1,348; 1,360; 1,327 | 1.05 |
| The chain's peak memory, MB | 162; 158; 160 | 276; 260; 243 | **1.63** |
| Phones' peak memory, MB | 217; 218; 219 | 250; 252; 250 | 1.15 |
| The whole run, with set-up, drain and audit, s | 80.2; 79.4; 81.2 | 82.4; 83.1; 85.5 | 1.04 |
| The whole machine's CPU in that time, s | 477; 468; 508 | 634; 620; 665 | 1.33 |
| Its wait for the host's CPUs, s | 1.1; 0.9; 25.2 | 1.4; 1.9; 39.5 | |

The towers' median rose by 26 s and the relays' by 9 s. The relays' ranges overlap, though the new commit used 3 to 10% more in each pair.

Nothing was profiled, and no change was timed by itself. Towers store no more updates than before, so the likely causes are the diary and the claim records,
which would also explain the phones' bytes. That is a guess, and a profile of a tower should test it. One minute does not show how much of the towers' disk space
is kept for good. The servers were in one site, so the chain was one process, and its three replicas remain untimed.

## A starved leader on an idle machine

[2480](2480-who-leads.md) met the p99 of 5 s in only one run of six, on a machine that had other work. Here 0b4752a3, from before the leader policy, and a7761ea6
ran in turn on an idle machine of 32 AMD EPYC cores. The traffic and the fault were those of `tools/promises/busy_machine.py`: in a storm, relay 0's leader
shares one core with four busy loops for 90 s. Each run had 46,302 payments, and closed no channel.

| | 0b4752a3 | a7761ea6 |
| --- | --- | --- |
| Runs with no violation and a p99 within 5 s | 0 of 3 | 3 of 3 |
| Missed | 10,041; 8,786; 8,745 | 0; 0; 0 |
| Wake to paid p50, ms | 1,523; 1,523; 1,690 | 1,399; 1,399; 1,398 |
| Wake to paid p99, ms | 53,325; 77,839; 48,914 | 4,140; 3,889; 3,718 |
| Moves of relay 0's lead | 0; 0; 0 | 1; 1; **2** |
| From the starved leader's handover until its heir served, ms | | 171; 162; 179 |
| Script lag p99, ms | 3.2; 3.3; 3.4 | 4.1; 4.0; 3.9 |

This supports the reading that the earlier failures came from the busy machine. It does not prove it, as a7761ea6 also has later changes.

**`busy_machine.py` itself would have failed the third run,** because it also demands exactly one move, which these runs did not. The lead went to replica 2,
and 60 s later to replica 1, as the policy prescribes after a calm minute. So that check and the policy disagree, and neither has been changed.
Why replica 2 was chosen first was not traced. In the same run, replica 0 of relay 1 began to lead a minute after the start, probably by the same rule.
