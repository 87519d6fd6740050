# Sleeping between beats

## Problem

The whole network on one machine gives each relay only 75 payments a second, so almost nothing batches by itself. A
payment then cost 5.7 ms of server CPU, against 1.4 allowed at saturation. Counting context switches by thread showed why:
88 wake-ups a payment. An idle cluster put the price of one at about 45 µs on this virtual machine. The largest
symbol in the profile was the scheduler's, at 21%.

## Changes

- **One thread.** A frame went from a socket's thread to the logic's, a proposal to the replica's and then the disk's, and
  each came back. Now logic and sockets share a thread, and so do the replica and its fsync.
- **A stand-in.** One thread would cap a hot relay, and an fsync that stalls would stop heartbeats. So the logic is polled
  outside Tokio's runtime, and a second thread enters that runtime when the logic is busy or stuck.
- **Beats.** A leader's answers wait for the next round anyway, so it need not read a frame when it comes. It sleeps outside
  `epoll`, where only the commit wakes it.
- **A spare replica** gets its rounds together, at each heartbeat.
- **The state is written twice a second.** The log has made the changes durable, and most keys change again soon.

## Figures

4 relays, 6 towers, 300 payments a second, 300 ms round trips. The three ran side by side at a load of 45, once; the last
also had `perf` attached. CPU µs and wake-ups are for each payment.

| | before | **8 ms beats** | 16 ms beats |
| --- | --- | --- | --- |
| Leaders' logic and sockets | 2,313; 26.6 | 1,459; 3.3 | 1,388; 1.7 |
| Leaders' replicas | 881; 15.0 | 613; 9.7 | 467; 5.3 |
| Followers | 1,388; 25.7 | 701; 11.0 | 611; 7.2 |
| Towers | 1,128; 21.1 | 686; 9.1 | 775; 8.4 |
| All | 5,712; 88 | 3,461; 33 | 3,241; 23 |
| Wake to paid p50, p99, ms | 1,581; 1,658 | 1,593; 1,679 | 1,672; 1,775 |

The guess was 16 ms. But a payment waits about ten whole beats, not ten halves, and 16 misses the 1,750 ms for 6% of the CPU.
The other choice is the constant `BEAT` in the relay's driver.

## Smaller things

| tried | result |
| --- | --- |
| Calling the stand-in by time on the clock | Wrong on a starved machine: it came for waits on the run queue, and took 19% of the CPU at a load of 230. It now goes by CPU time, or one call that lasts 75 ms. |
| A journal file that is written beforehand | An append and fsync take 96 µs instead of 121, in a loop outside the product. Not worth reaching into fjall's files. |
| Keep-alives to towers every 2 s, not 250 ms | They are 2,400 of the 3,300 links, and nobody waits for one tower. Not measured alone. |
| Idle pings every 20 s, not 8 | Possible since a new leader announces itself. Where UDP is blocked, a hang now costs an idle payee up to 21 s. |

## Compaction

fjall's first level is 256 MB, so it held a relay's whole state, and every four flushes rewrote it. A loop wrote a
relay's pattern of entries and records into one store of 50,000 channels and 125,000 payments with their mail. All ran side by side, once.
The writer itself took 69–76 µs in each.

| table MB × flushes | filters | memtable MB | compaction µs a payment | three reads, µs | peak MB |
| --- | --- | --- | --- | --- | --- |
| 64 × 4, as before | no | 6–24 | 87 | 55 | 68 |
| 4 × 4 | no | 6–24 | 54 | 75 | 48 |
| 4 × 4 | yes | 6–24 | 54 | 21 | 63 |
| 64 × 12 | yes | 6–24 | 44 | 22 | 60 |
| 2 × 4 | yes | 3–12 | 67 | 24 | 34 |
| 2 × 8 | yes | 3–12 | 58 | 23 | 31 |

The last was taken for its memory, with tables of 3 MB for fewer files. fjall stores these options, so older data
folders keep theirs.

## Not done

- Asking two towers and letting the third copy: a third of the towers' CPU, but a slow tower would then cost a timeout.
- An fsync still takes three or four wake-ups, which is now most of those that are left.
