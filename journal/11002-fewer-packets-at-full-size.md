# Fewer packets and a fairer line, at full size

**The question.** In [the last run](11000-the-first-fixes-at-full-size.md) new leaders on a busy host starved in their own line, which the rig had not shown. Since then the line has been mended, leaders and towers are spread more evenly, servers send datagrams, and offers go first.
Is the audit now clean, and what is the tail? Only forty relays on hosts with busy cores have shown that fault, so it takes the same machines, script and trigger.

## The run: a clean audit

The program was fd0c81cc, a release build, and the seed 110002. It had neither [dockets](11300-received-waits-for-a-docket.md) nor the phones' fewer packets. The times of the faults were the last run's, and it cost 102 core-hours.
**No payment missed its 30 s, and no channel closed.** Of 6,969,318 payments, 26 were too late to save.

The two runs are no pair. These machines were better, as 2% of their time was stolen where it had been 7 to 11%.

| ms | p50 | p90 | p99 | longest | the limit | the target |
| --- | --- | --- | --- | --- | --- | --- |
| Wake to paid | 1,313 | 1,665 | 3,647 | 11,318 | 1,100 | |
| The same, without waits that overlap 87 to 114 s | 1,307 | 1,531 | **2,212** | 5,942 | | 2,200 |
| Those that overlap it | 1,879 | 4,778 | 9,448 | 11,318 | | |
| Pay to saved | 703 | 798 | 1,163 | 16,014 | 640 | |
| The same, without those | 703 | 756 | **1,079** | 5,154 | | 1,280 |
| Those that overlap it | 770 | 1,946 | 8,397 | 16,014 | | |

| waits that began at | paid a second | paid p50; p99 | saved p50; p99 | commits; trunks; towers; line, ms | % computing; kernel; others; stolen; disk; idle | cores: leaders; followers; towers |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 40 s, calm | 2,837 | 1,302; 1,752 | 703; 1,063 | 118; 189; 56; 0 | 16; 5; 17; 3; 2; 57 | 11.8; 3.0; 4.7 |
| 40 to 66, storm | 7,738 | 1,427; 1,899 | 728; 1,104 | 143; 257; 74; 0 | 26; 8; 20; 2; 3; 41 | 20.4; 3.6; 8.2 |
| 66 to 78, the site is lost | 7,695 | 1,642; 3,702 | 754; 2,215 | 189; 393; 136; 9 | 35; 11; 22; 2; 2; 28 | |
| 78 to 86 | 7,687 | 1,632; 2,787 | 765; 1,501 | 183; 360; 119; 11 | 40; 12; 22; 1; 2; 23 | 23.0; 2.8; 6.9 |
| 86 to 98, two slow hosts | 7,558 | 2,251; 10,115 | 832; 9,091 | 309; 723; 271; 113 | 38; 12; 31; 3; 1; 15 | 21.6; 2.5; 6.8 |
| 98 to 115 | 4,048 | 1,372; 7,351 | 716; 6,755 | 151; 305; 82; 1,219 | 26; 9; 20; 2; 3; 40 | 14.8; 2.2; 5.2 |
| 115 to 190, two sites | 3,496 | 1,305; 1,783 | 704; 1,076 | 119; 179; 97; 574 | 22; 7; 20; 1; 3; 47 | 12.8; 2.0; 3.7 |
| 190 to 230, the site returns | 3,442 | 1,305; 1,765 | 707; 1,089 | 124; 189; 60; 0 | 24; 8; 18; 1; 2; 46 | 13.3; 5.7; 11.4 |
| 230 to 640 | 3,289 | 1,290; 1,823 | 700; 1,059 | 114; 182; 66; 6 | 16; 5; 18; 2; 2; 57 | 11.7; 2.8; 5.7 |

The servers sent 125,000 packets a second in calm, where they had sent 183,000, and 198,000 in the storm, where they had sent 268,000.
The leaders' mean of 574 ms in line from 115 to 190 s fits none of the phones' own waits, and was not traced.

## Why the last ones were last

- **A slower machine.** Payees at the two slow hosts waited up to 11 s. Meanwhile the other hosts' payees had a p99 of 3.9 to 4.5 s, as their payers' relays and their towers were on those hosts too.
- **The fault.** A wake that the site's loss cuts off takes 3 to 4 s.
- **More work.** In calm, three merchants have 70% of the slowest 1%, at about 2 s.
- One host led six relays and one four, and the others five.

## What stands in the way

On two sites the storm leaves the hosts 23% idle, and the steps between relays double, from 190 to 390 ms. Leaders take 3 ms of CPU for a payment there, with a flat profile.
Dockets have since added a visit to towers to every claim, which takes 60 to 130 ms here and [three more packets](11100-unhurried-messages-ride.md). So the p99 of wake to paid is now probably about 2.3 s, and the target is missed.
