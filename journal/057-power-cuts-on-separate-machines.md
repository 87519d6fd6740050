# Power cuts on separate machines

Three runs were made, and all three audits were clean. None was repeated or left out.

## Set-up

Nine virtual machines: six servers of 4 cores, the chain on one of 2, and the phones on two of 8. Traffic between
them went through tunnels (1 to 2 ms round trip) that used their cores, and their processors may differ by a factor
of two. Phones had 300 ms round trips. A power cut killed every process and dropped unsynced writes. The code is
from before splices.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| commit | 127e1e7 | 02eaad5 | 945274d |
| phones; relays of 3; towers | 20,000; 4; 6 | 100,000; 8; 12 | 20,000; 4; 6 |
| payments offered a second; seconds | 400; 330 | 1,200; 330 | 400; 270 |
| also | | Cut, silent and restarted phones; a breach of 500 channels, 15 s after all machines came back | |
| payments, with those held at the start | 157,182 | 544,857 | 133,381 |
| delivered / refunded / rejected | 154,693 / 2,384 / 105 | 508,454 / 35,143 / 1,260 | 131,389 / 1,917 / 75 |
| missed | 0 | 18,857, all excused | 0 |
| force-closes; breaches penalized | 1; none | 1; 500 of 500, within 1 block | 1; none |
| violations | 0 | 0 | 0 |
| script lag p99; link lag p99, ms | 0; 0.8 | 2; 2.4 | 1; 0.9 |

No node died by itself. Run 3 was audited a second time from a copy of the chain's folder, with the same result.

## How long a failed machine's phones wait

The longest wake-to-paid, in seconds, among the phones of relays whose leader was on that machine. With no fault,
runs 1 and 3 had a p99 of 1.6 s. The target for these phones is 4.75 s.

| fault | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Power cut; the machine refuses connections at once | 3.3, 3.3 | **6.3**, 4.1 | 3.4 (another cut hit no leader) |
| Paused for 15 s | 4.4 | **5.1** | 4.0 |
| Two machines cut off from the other servers, but not from phones | hit no leader | **4.8** | 3.6 |
| Silent: cut off from all (runs 2 and 3: and its power cut) | **5.3** | **5.3** | 4.0 |
| Destroyed, and replaced with an empty disk about 40 s later | 4.5 | **5.5** | 4.1 |
| Every server and the chain without power for 10 s (all phones) | 14.7 | 17.8 | 16.8 |

- In run 3 a new leader served 0.6 to 0.8 s after each fault, and 0.7 s after the restart of everything (the relays
  whose logs survived). The rest of the wait is the phone noticing, dialling again and starting its round trips over.
- Run 3 has the wallet's quicker detection of a hung leader (8e94c38), and runs 1 and 2 do not. It is one run.
- Run 2 is not comparable: its phones also lose coverage and restart in mid-payment, which gave waits of up to
  2.8 s with no fault of a server, and its busiest server used 84% of its cores.
- Runs 2 and 3 cut the power of a second replica half a minute after the replacement, so the refilled one had to vote. It became the leader.

## What looked wrong

- Run 2's drain reported 26,895 waiting payments for minutes, which I first took for stuck ones. The breach takes
  the lowest phone numbers, and so closed two merchants' channels. Payments to closed channels wait for their
  cutoff, 43,000 blocks on: 26,940 refunds had a breached payee, 25,415 of them those two merchants. That is the
  likely source of the excused `missed` too; I did not match them one by one.
- Each force-close was a relay's, for "its phone vanished in mid-claim, and the payment is about to expire". In
  run 3 that phone slept at 189 s by the script and did not wake again before the drain.
- In run 1 the replacement delayed the later faults, so the last power cut fell into the drain. It is not in the table.
- Not explained: in runs 1 and 3, from about 170 s on, the slowest payments of all relays take one round trip more
  (pay-to-saved p99 1.8 s, from 1.6 s), also between faults.
- A node that reaches a chain at height 0 logs "lost the chain … a height must be from 1", and connects at the first block.

## Not covered

Disks were not slowed, an fsync took under a millisecond, and no block was half written. The phones' machines had no
faults, as their storage is in memory.
