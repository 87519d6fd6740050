# The first fixes at full size

**The question.** [The brake](10101-a-brake-in-place-of-the-door.md) ends the jam on a rig of six relays and three groups of towers, and [the credit between relays](10201-credit-between-relays.md) has run with eight relays at most.
With forty relays, a site lost and two slow hosts, does the network stand, does it reject honest payments, and where does the time go? One machine cannot say, as the storm needs about 50 cores of servers and 20 of phones.
It takes the machines of [9460](9460-where-the-time-goes-at-full-size.md), and the trigger of [10100](10100-the-jam-on-one-machine.md#staging-the-trigger-at-full-size).

## The run: it stands, but the line is too slow

The program was 436afd25, a release build, and the seed 110001. The site of the chain's leader was lost from 71 to 193 s, and two hosts had half their cores from 87 to 99 s. It ran once, on shared machines whose links are tunnels, for 109 core-hours.

**There was no jam, and no channel closed.** Nothing was rejected for credit or cover, and 34 payments were too late to save. **But the audit failed:** of 6,969,332 payments 1,335 missed their 30 s, and 559 payers were not told in time.

| ms | p50 | p90 | p99 | longest | the limit |
| --- | --- | --- | --- | --- | --- |
| Wake to paid | 1,419 | 2,292 | 14,886 | 42,841 | 1,100 |
| The same, without waits that overlap 87 to 114 s | 1,404 | 1,885 | **4,253** | 16,450 | |
| Pay to saved | 729 | 1,637 | 11,694 | 51,430 | 640 |
| The same, without those | 727 | 1,311 | **2,062** | 15,833 | |

The limits are counted as in 9460.

| waits that began at | paid a second | paid p50; p99 | saved p50; p99 | commits; trunks; towers; line, ms | % computing; kernel; others; stolen; disk; idle | cores: leaders; followers; towers |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 40 s, calm | 2,830 | 1,375; 1,973 | 724; 1,749 | 141; 233; 64; 0 | 16; 6; 19; 10; 3; 46 | 12.8; 3.2; 4.6 |
| 40 to 66, storm | 7,740 | 1,638; 3,169 | 767; 2,115 | 202; 397; 139; 1 | 29; 10; 18; 11; 3; 29 | 22.3; 4.2; 10.1 |
| 66 to 78, the site is lost | 7,455 | 2,292; 20,451 | 828; 30,870 | 223; 459; 304; 24 | 34; 12; 20; 8; 2; 24 | |
| 78 to 86 | 7,683 | 2,326; 30,509 | 906; 42,912 | 287; 671; 430; 490 | 42; 12; 21; 6; 1; 18 | 23.0; 3.3; 7.9 |
| 86 to 98, two slow hosts | 7,178 | 6,451; 28,443 | 3,752; 34,752 | 430; 1,071; 588; 1,323 | 36; 11; 29; 6; 2; 17 | 20.0; 2.0; 7.4 |
| 98 to 115 | 4,128 | 3,804; 21,076 | 2,284; 22,797 | 291; 652; 199; 5,946 | 34; 11; 20; 7; 2; 25 | 18.7; 2.5; 7.4 |
| 115 to 190, two sites | 3,570 | 1,456; 7,068 | 746; 2,259 | 172; 268; 82; 706 | 25; 10; 19; 9; 3; 33 | 15.5; 2.2; 4.6 |
| 190 to 230, the site returns | 3,410 | 1,419; 2,467 | 740; 2,075 | 160; 255; 79; 4 | 25; 10; 19; 7; 3; 36 | 14.7; 6.3; 11.8 |
| 230 to 640 | 3,294 | 1,366; 2,231 | 721; 1,844 | 139; 228; 76; 9 | 18; 7; 20; 7; 3; 46 | 13.5; 3.1; 6.6 |

## Why the last ones were last

- **They waited in the line of a new leader.** All but eight of the missed payments were at relay 0, which has the busiest merchant. Relays 0, 12 and 30 went to a host that then led six, and whose cores were 92% busy. Relay 25 went to one that was soon slowed. Each began braked, and stayed near its floor of 35 starts a second from 71 to 113 s, so from before any host was slow.
  An old leader on the same host paid 200 a second with a line of one second. Their phones online grew by 60 to 100 a second while they saved 5 to 12 payments of the 75 that were offered. So idle phones that dialled again seem to have taken most starts.
- **The hosts led four to six relays after the loss,** where five were planned. Two leaders were away before it, and three elections went to a replica out of turn.
- **The brake came on about 45 times after 135 s,** in calm. The p99 from 115 to 190 s is the busiest merchant, who still waited up to 13 s until 122 s.
- **In calm,** merchants have about 40% of the slowest 1%. Fourteen leaders moved as their machines were short of CPU.

So the machines are busy in the storm on two sites, and wait in the rest of the run. The line comes first, then even leaders, and then fewer packets, as the kernel and the tunnels take a third of the cores.
