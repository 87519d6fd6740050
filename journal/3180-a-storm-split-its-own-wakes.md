# A storm split its own wakes

**Problem.** In the [second full-size run](3000-the-first-full-size-run.md), the storm's peak made the tail. A profile showed no large cost to remove. The phones' records did.

A batch waited 300 ms for its trunk locks, and a later lock went into a second batch. Before the storm, about 1.1% of held payments came 400 ms late in this way, which set the p99.
At the peak, **59% of wakes had two batches or more,** if a gap of over 330 ms between a wake's payments is counted as one.
Each batch costs signatures, commits, tower records and pages. So late locks made work, and the work made locks later.

## What was built

- **Waiting.** A wake's first batch waits up to three times a lock's usual time, and 1.8 s at most. It leaves as soon as all its locks have come.
  The usual time is the lower median of each relay's last, so no single slow relay can raise it. Later batches wait as before, or one late lock would hold a merchant's stream up.
- **Own commits.** The usual time is also at least four of the relay's own commits. A relay with one peer has no other guide.
- **Quorums.** A tower's acknowledgement goes to the phone with the rest of its quorum. Any other answer goes at once.
- **Riding.** With 64 phones awake, pages and records with no reveal wait up to 100 ms for another frame to their tower.

The cost is that a wake with a letter from a hung relay waits longer for its other payments. Between sites 20 ms apart that is about 600 ms, and was 300.

## Measured

One build had a switch for each change. It ran on 32 AMD EPYC cores with ext4, with 12 relays at the storm's rate for each. The script was cut at 28 s.
While it played, relays and towers were confined to the cores given. Every audit was clean, and no payment was missed.

```sh
tallyfern generate --seed 8841 --phones 36000 --cycle-s 200 --relays 12 --towers 24 --sites 3 --site-rtt-ms 20 --rate 900 \
  --merchants 3 --held 86400 --storm-phones 32400 --storm-at-s 6 --storm-s 160 --seconds 166 --rtt-ms 300
```

Batches are those of wakes from 8 to 21 s. CPU and packets are for 22.5 s from the fifth. The last column is how long the machine's cores waited for their host, in all.

| cores | changes | batches in a wake | wake to paid p50; p99, ms | pay to saved p99 | relays' and towers' CPU, s | TCP; UDP packets, thousands | waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | None | 1.68 | 2,580; 4,670 | 5,023 | 186 | 1,811; 1,250 | 41 |
| 10 | None | 1.59 | 2,471; 4,050 | 3,067 | 186 | 1,923; 1,217 | 33 |
| 10 | Waiting | 1.00 | 1,923; **2,330** | 1,710 | 171 | 1,725; 1,274 | 6 |
| 10 | And quorums | 1.00 | 1,847; 2,082 | 1,639 | 162 | 1,626; 1,257 | 1 |
| 10 | And riding | 1.00 | 1,891; 2,283 | 1,678 | 167 | **1,317;** 1,257 | 25 |
| 10 | And beats of 24 ms, which were not kept | 1.00 | 1,991; 2,338 | 1,753 | 160 | 1,484; 1,173 | 18 |

The next runs had seed 9152, and a later commit.

| cores | changes | batches in a wake | wake to paid p50; p99, ms | pay to saved p99 | CPU, s | packets | waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | None | 1.89 | 4,028; 10,022 | 9,175 | 196 | 1,620; 1,102 | 155 |
| 10 | All four | 1.00 | 1,909; **2,402** | 1,697 | 165 | 1,376; 1,236 | 169 |
| 10 | All four | 1.00 | 1,801; 1,917 | 1,595 | 148 | 1,207; 1,291 | 1 |
| 6 | None | 1.83 | 3,470; 8,451 | 8,897 | 124 | 1,733; 1,173 | 13 |
| 6 | All four | 1.01 | 2,565; **4,672** | 4,638 | 120 | 1,585; 1,171 | 0 |

The host was unsteady, and mostly worse in the runs with no change. So the batches are sure, and the size of the gain in waits and CPU is not.
Quorums and riding show only in the TCP packets, by 6% and 19% in one run each.

**One saturated leader gains little.** The same traffic went to 2 relays and 6 towers on 16 cores, once each:

| changes | batches in a wake | delivered a second | wake to paid p99, ms |
| --- | --- | --- | --- |
| None | 1.72 | 1,683 | 10,910 |
| All but own commits | 1.74 | 1,637 | 10,716 |
| All four | 1.53 | 1,749 | 10,483 |

There a lock probably waits in the queue of inputs, which a commit's time does not count. Reading peers' frames ahead of phones' was not tried.

## What is left

The target of 2.0 ms a payment is missed. This profile has 8 relays and 6 towers in a storm, on eight cores that the phones shared, with their data in memory. It has all changes but own commits.

| | % of relays' and towers' samples |
| --- | --- |
| Replicas' threads: rounds, deltas and the map of changes | 28 |
| The leaders' logic, without curves | 18 |
| Towers | 16 |
| The leaders' signatures, tweaks and agreements | 12 |
| Phones' datagrams | 11 |
| The driver and its wake-ups | 6 |
| Links to peers and towers | 5 |
| Encoding records and indexes, and saves | 4 |

The allocator is 10%, spread over all rows. Three costs are by design, and were left:

- A payment takes over 20 datagrams, many of them copies against loss. Sending fewer when no phone loses any would help only in a lab.
- A wake has ten commits in turn. The claim and its verdict could each leave about 35 ms sooner, but only by telling what a new leader might not know (R7).
- Bytes on disk and on the phone's link fall only by the batches saved. They were not measured.
