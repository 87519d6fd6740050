# Where the time goes at full size

**The question.** On the squeezed tenth, 6daee090 has a p99 of 2.8 s and no cliff. The full size had a cliff machine by machine that the tenth shows only in part,
and spent much of its CPU on the packets of a mesh that four relays do not have. At full size, are the servers busy, is the wait a tail of a few machines, or do they mostly wait for each other?
The answer decides between less work for each payment, spreading the leaders, and fewer steps in a wake.

One machine cannot answer it: the storm's peak needs about 50 cores of servers and 20 of phones. The target names 12 servers of 8 cores. The phones need 12 machines of 6 cores, and the audit one of 4.

## The run

Commit 6daee090, a release build, `scenario small-tills --no-kill --sites 3 --tower-history 0 --seed 93001`, with the world's 80 towers cut to the target's 60. That is 2 million phones, 40 relays and 5 million held payments.
The sites were 20 ms apart, and phones had links of frames with a 300 ms round trip. The storm began at 40 s. At 71 s the site of the chain's leader was cut off and killed, and at 193 s it came back. The script ended at 640 s.

It ran once, on shared machines whose links are tunnels, and whose processors may differ twofold. The set-up took 778 s. **The audit was clean:** of 6,968,732 payments none was missed, and no channel closed.
29 were rejected as too late to save. The four that were looked at had been tapped with no coverage and a few blocks to live.

The run of 0.8.0, with its p99 of 11 s, had no busy merchants, another seed and other machines. So the two are no pair.

| ms | p50 | p90 | p99 | longest | the limit |
| --- | --- | --- | --- | --- | --- |
| Wake to paid | 1,670 | 1,987 | **3,036** | 19,644 | 1,100 |
| The same, begun in the storm's first minute | 1,931 | 2,467 | 4,006 | 19,644 | |
| Pay to saved | 716 | 1,541 | 1,736 | 17,361 | 640 |

**The limits** count only distance. Being paid takes three round trips of the phone, 900 ms, as the release must precede the lock and the lock the reveal. Between sites it takes five commits of 20 ms,
six hops between relays of 10, and two visits to towers of 20. This commit has a fourth round trip and a sixth commit, so its own floor is 1,420. Being saved takes two round trips, a commit and a visit to towers.

## By phase

The steps are the leaders' means for a paid payment. The machines' shares are of all cores that were up, by `tools/measure/where_time_goes.py`.
*Others* is nearly all the tunnels, and stayed the same at any load.

| waits that began at | paid a second | paid p50; p99 | saved p50; p99 | commits; trunks; towers; door, ms | % computing; kernel; others; stolen; disk; idle | cores: leaders; followers; towers |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 40 s, calm | 2,824 | 1,654; 2,458 | 720; 1,941 | 152; 208; 80; 0 | 16; 6; 19; 7; 2; 50 | 12.1; 2.9; 4.8 |
| 40 to 66, storm | 7,762 | 1,836; 3,213 | 746; 1,803 | 184; 270; 146; 0 | 26; 7; 22; 3; 2; 39 | 20.2; 3.7; 7.8 |
| 66 to 78, the site is lost | 7,575 | 2,207; 5,526 | 801; 3,796 | 242; 433; 154; 14 | 35; 11; 22; 2; 2; 28 | not comparable, as a site stopped in it |
| 78 to 100, storm on two sites | 7,776 | 2,041; 3,231 | 791; 2,283 | 246; 402; 144; 16 | 38; 11; 23; 1; 1; 26 | 21.4; 2.8; 6.6 |
| 100 to 190, two sites | 3,477 | 1,658; 2,112 | 720; 1,682 | 155; 200; 80; 0 | 22; 7; 22; 1; 2; 45 | 12.8; 1.8; 3.8 |
| 190 to 230, the site returns | 3,452 | 1,664; 2,805 | 721; 1,755 | 155; 197; 76; 1 | 24; 8; 21; 2; 2; 43 | 13.3; 6.0; 10.9 |
| 230 to 640 | 3,288 | 1,645; 2,381 | 712; 1,647 | 144; 189; 89; 0 | 18; 6; 20; 3; 2; 51 | 12.6; 2.9; 6.5 |

In the storm a delivered payment took 4.1 ms of the servers' CPU, and over the whole run 6.1. The floor is 1.45. In the drain, with no delay between sites, about 15,000 were received a second.

## Why the last ones were last

Of the slowest 1% of paid payments:

| share | who | why |
| --- | --- | --- |
| 54% | Those that began from 66 to 84 s | **A fault.** New leaders served half a second after the cut, but their medians stayed at 4 to 6 s for several seconds, and every other relay's rose by 0.8 s |
| 37% | The ten merchants, at other times | **More work.** The busiest had 2,100 to 3,100 letters after each nap, and waited 3.2 to 5.1 s. Once it stalled for 6.5 s with no nap |
| 9% | The rest | In part **a slower machine:** one that lost 30% of its time to other tenants had a p99 of 2,834 ms, where the others had about 2,050. Some waits cluster at 6 to 8 and at 17 s, also in calm |

The servers' medians lay close together. In the storm on two sites they were from 1,940 to 2,244 ms, where 0.8.0 had 2,749 to 7,544.

## What follows

**The machines mostly waited.** Even with a site lost they were a quarter idle, and disks took 2%. There was no cliff. So coordination comes first:

1. A round trip of the phone is 300 ms of every wait.
2. The servers' steps double under load, from 440 to 790 ms, while cores are idle. A wake crosses about 16 beats, and the beat grows early.
3. The failover and the merchants' backlogs are the tail.

**A wrong guess.** The 740,000 TCP segments a second of 0.8.0's run were taken for the mesh's. This run counted 780,000 in the same way, but most are the tunnels' own.
In calm, one server's device for the other machines sent about 17,000 packets a second. The sampler now counts by device.
