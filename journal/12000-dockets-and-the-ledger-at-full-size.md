# Dockets and the ledger at full size

**The question.** [The last run](11002-fewer-packets-at-full-size.md) had neither dockets, nor the phones' fewer packets, nor most of the ledger. Dockets put a visit to towers into every claim, and towers were half of the first jam.
Does the network still stand with a site lost and two slow hosts, and what is the tail now? The rig has six towers on one machine, so only sixty on busy hosts can tell. It takes the same machines, script and trigger.

## The run: a clean audit, with little to spare

The program was f65ebb4a, a release build, and the seed 110003. The chain's leader's site was lost from 71 to 193 s, and two hosts had half their cores from 87 to 99 s. It cost 111 core-hours.
**No payment missed its 30 s, and no channel closed.** Of 6,970,604 payments, 2 were too late to save. But a payee waited 21.7 s, and a payer 28.4 s for *saved*.

It is no pair with the last run. In the storm 10% of these machines' time was stolen, and 20 to 45% on some, where it had been 2%. The lab's own links lagged by 43 ms at p99.

| ms | p50 | p90 | p99 | longest | the limit | the target |
| --- | --- | --- | --- | --- | --- | --- |
| Wake to paid | 1,398 | 2,117 | 10,316 | 21,733 | 1,100 | |
| The same, without waits that overlap 87 to 114 s | 1,387 | 1,803 | **3,567** | 15,068 | | 2,200 |
| Those that overlap it | 3,406 | 11,853 | 18,259 | 21,733 | | |
| Pay to saved | 710 | 1,017 | 3,471 | 28,449 | 640 | |
| The same, without those | 709 | 884 | **1,203** | 11,754 | | 1,280 |
| Those that overlap it | 1,007 | 9,516 | 18,132 | 28,449 | | |

| waits that began at | paid a second | paid p50; p99 | saved p50; p99 | commits; trunks; towers; line, ms | % computing; kernel; others; stolen; disk; idle | cores: leaders; followers; towers |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 40 s, calm | 2,835 | 1,449; 2,115 | 720; 1,144 | 138; 229; 74; 0 | 16; 6; 13; 15; 3; 47 | 12.5; 3.5; 5.2 |
| 40 to 66, storm | 7,763 | 1,646; 3,082 | 748; 1,332 | 171; 344; 94; 0 | 30; 9; 15; 10; 3; 33 | 20.6; 3.9; 12.2 |
| 66 to 78, the site is lost | 7,564 | 2,206; 9,863 | 797; 7,884 | 215; 509; 240; 60 | 36; 10; 15; 10; 2; 27 | |
| 78 to 86 | 7,670 | 2,469; 17,307 | 833; 17,981 | 256; 581; 313; 209 | 43; 12; 15; 10; 2; 18 | 22.4; 2.8; 9.3 |
| 86 to 98, two slow hosts | 7,259 | 4,577; 18,861 | 1,359; 19,277 | 328; 840; 707; 606 | 37; 10; 25; 8; 2; 18 | 19.2; 1.8; 8.5 |
| 98 to 115 | 4,253 | 1,932; 14,944 | 770; 13,801 | 239; 526; 339; 2,960 | 33; 10; 15; 9; 2; 31 | 17.4; 2.5; 7.3 |
| 115 to 190, two sites | 3,494 | 1,413; 2,096 | 722; 1,270 | 133; 203; 69; 113 | 25; 8; 15; 10; 3; 40 | 13.8; 2.1; 4.8 |
| 190 to 230, the site returns | 3,460 | 1,404; 2,053 | 717; 1,233 | 133; 207; 67; 0 | 26; 8; 15; 6; 3; 43 | 13.8; 5.8; 12.0 |
| 230 to 640 | 3,291 | 1,354; 1,890 | 704; 1,079 | 116; 184; 65; 0 | 18; 5; 15; 4; 2; 55 | 12.5; 3.0; 7.1 |

## Why the last ones were last

- **A slower machine.** After the loss, a host with a quarter of its time stolen led six relays and was 5% idle, while another was 36% idle. Only two leaders handed over for lack of CPU.
- **The line of three relays.** Nearly all of the slowest 1% from 66 to 98 s were at relay-0 on that host, and at relay-1 and relay-33 on a slowed one. Relays 0 and 1 have the busiest merchants.
- **More work.** In calm, two merchants have 58% of the slowest 1%.

Dockets show in the calm of the last 400 s, when the machines were most alike: the median is 64 ms later, and towers take 7.1 cores where they took 5.7. In the storm they take 12.2 where they took 8.2.
