# The takeover and the towers' brake at full size

**The question.** [The second run](9461-three-round-trips-at-full-size.md) collapsed, so three round trips have never had a clean audit at full size.
It also lacked the earlier takeover, the later beat and the towers' brake. Those have run only with four relays and eight towers, where one relay's brake cannot meet another's, and a failover moves two leaders and not thirteen.
With them, does the full size stand, is its audit clean, and what is its tail? The answer decides what is mended before the release.

The storm needs about 50 cores of servers and 20 of phones, so it takes the machines of [the first run](9460-where-the-time-goes-at-full-size.md).

## The run: it falls, and stands up after four minutes

The program was 52e9eb8c, a release build. The script, the sites and the fault were the first run's. The machines lost 4 to 6% of their time to other tenants, and one lost 30%. It took 112 core-hours.

| waits that began at | paid a second | paid p50; p99 | saved p50; p99 | commits; trunks; towers; door, ms | % computing; kernel; others; stolen; disk; idle | cores: leaders; followers; towers |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 40 s, calm | 2,826 | 1,293; 1,808 | 716; 1,812 | 124; 188; 63; 0 | 16; 6; 21; 6; 2; 50 | 12.2; 3.0; 4.9 |
| 40 to 66, storm | 7,760 | 1,456; 3,068 | 740; 1,869 | 160; 278; 130; 0 | 27; 9; 21; 4; 3; 36 | 21.3; 3.5; 9.4 |
| 66 to 78, the site is lost | 7,543 | 1,954; 6,911 | 803; 4,022 | 224; 452; 140; 14 | 35; 12; 21; 5; 2; 25 | |
| 78 to 100 | 7,215 | 3,063; 105,360 | 921; 95,904 | 365; 935; 423; 51 | 40; 13; 22; 6; 1; 18 | 22.1; 2.7; 8.2 |
| 130 to 190 | 3,414 | 4,428; 93,192 | 2,143; 92,629 | 539; 1,741; 1,020; 316 | 30; 11; 20; 10; 2; 28 | 16.1; 2.4; 7.0 |

The rows count only waits that had ended by 260 s. Over the whole run, wake to paid had a median of 1,378 ms and **a p99 of 82 s.**
**The audit failed on waits alone:** 129,740 of 6,968,732 payments missed their 30 s. Six channels closed over a phone that had vanished in mid-claim, and 374 payments were rejected. No money was lost. The chain stayed up.

## How it fell

A leader in the storm sends and receives about 6,200 packets a second. These machines' links are tunnels that share their cores, and they began to drop packets at about 45,000 a second.

| at | |
| --- | --- |
| 68 s | The set-up's overload had moved leaders 50 times, and 15 of the 40 were still away from home |
| 72 s | After the site's loss one machine led seven relays, and the machine with their followers led three |
| 74 to 80 s | The first passed 43,000 packets a second, and was 10% idle. Its two new leaders' logic was 90% busy |
| 80 to 86 s | Phones waited at their doors, and dialled again. It passed 62,000 a second. Over the run it dropped 115,000 packets, and sent 390,000 TCP handshakes again |
| 84 s on | The Raft links between those two machines starved. Six leaders stepped down by 105 s, and each sent about 6,000 phones dialling |
| 86 s on | Servers took the silence for broken links, and reached each other through replicas, over the same starved links |
| To 280 s | 18 hand-overs for CPU or distance carried the jam to other machines |

No machine of the first run, which stood, led more than six. In the second they led up to nine.

**Wrong guesses.** The uneven split was put down to the election, but only 2 of its 13 winners were not first in turn. The rise at 80 s was put down to idle phones whose pings ran out, but new leaders gained phones evenly.

## Before the fault

- In the storm, 93% of the slowest 1% went to the busiest merchant. Its blank draft missed as it woke, which barred blank drafts for 10 s.
- In calm, 23% of saves took 1.6 s. A long hello's pieces go only to a relay's first replica, and 17 leaders were elsewhere.
- 80% of batches took the short way, with the fall counted.
