# A busy leader shares its work

## Where the time went

`perf` on 6daee090, with data in memory, as a share of all the relays' CPU:

| % | `storm` | `hot1500` |
| --- | --- | --- |
| Signing, verifying and building what is signed | 33 | 29 |
| X25519, for handshakes and notices | 6 | 6 |
| Raft, deltas, saves and compactions, on all replicas | 23 | 31 |
| The rest of the logic | 22 | 23 |
| of which reads of the store | 4 | 4 |
| Sockets and the rest | 16 | 11 |

At 1,450 payments a second the deciding thread was 90% busy, and curves were still 45% of that: few turns reached the 128 inputs from which they were shared (9102).
In the full-size storm, the leader with the busiest merchant was 77% busy on a machine with a fifth of its time idle.

## What changed

- **Sharing follows the load.** Every turn shares its work once the logic is 60% busy, unless the machine's cores are full.
- **Notices are opened, and records read, ahead of the logic.** A hello starts the reads of its channel, letters and payments. The logic takes what is ready, and reads the rest itself.
  What was read belongs to one state of the store and goes with it, so it changes no result. The simulator shares all work in runs with overloads.
- **Connections with work under way go last in their turn,** so that the pool has a start.
- **Replicas** keep a stretch's changes in one buffer with a hash index, where they had a B-tree of shared slices. Values under 32 bytes are no bases, and bases up to 128 KiB use zstd's level 1.
  A save writes its sorted changes straight into a table, and no longer through fjall's skip list.
- Sessions lie in a hash map.

## Gain

03a92261 and a9190073, as release builds on a 32-core machine of their own, with data in memory and a fresh seed each time. All audits were clean. The first round's host was busy.

| One relay, offered 2,500 a second (`hot2500`) | delivered a second | wake to paid p99, s | logic, µs a payment |
| --- | --- | --- | --- |
| Before, on 12 cores with its phones and towers | 1,389; 1,998; 2,016 | 10.4; 6.1; 6.7 | 585; 478; 478 |
| After, on 16, twice in each round | 2,168 and 2,185; 2,393 and 2,375; 2,409 and 2,381 | 5.2 and 5.0; 2.0 and 2.4; 2.0 and 2.0 | 369 to 395 |

The cores differ, but in its quiet rounds the old program used only eight, and its logic was 96% busy. The new relay's three replicas took 3.6 cores.

In `storm`, with both programs playing at once, all servers' CPU fell by 5.2 and 4.4; 1.6 and 5.3; 2.8 and 3.2%. The replicas' two changes have threads of their own: leaders' Raft fell by 21%, and followers by 14%, which is 3% of all.
They were not timed apart. Where a leader began to share, the CPU's gain was up to 4 points smaller, and the median wait about 20 ms shorter. Reading ahead moved about a third of the logic's reads, and was not timed alone.

## Tried in vain

Building libsecp256k1 with `-O2`, with its assembly, for x86-64-v3, or with all inlined gave 25 to 31 µs for a signature and 42 to 48 for a verification. The usual build's runs varied by more than that.

## What stands in the way

**Half the CPU is missed.** These changes gave about 4%, and [9362](9362-a-beat-that-stays-short.md) spends more than that on a busy machine, for shorter waits. In the storm a payment takes 3.0 ms at all servers, and the floor is 1.45.

- Curves take 1 ms of a relay's 2.5 on the machine that was profiled. A state with holds needs three signatures from each side, and R9 needs each checked before the next step. The library cannot verify in batches.
- The rest is flat. Beside the store's reads and its caches, no function of the logic has 1%.
- A leader still writes 57 rows and allocates 667 times for a payment that travels alone. Writing its batch is 2.5% of a relay's CPU, and allocating about 3%, so no index was given up for that.

**2,500 a second is nearly met, with the logic 90% busy.** Of its time, writing the batch is 10%, reads of the store 12%, stopwatches 6% and curves 8%. A release from one of the relay's own phones is not read ahead.
On a busier machine compactions took 13% of that relay's CPU, as each rewrites its whole state. Larger saves would cut that, and cost memory on every replica.

The payee's relay does not sign a trunk's update first. It would save two commits and two hops, but its signed state could be refused, and R10 allows no such state. That was not built.

## A store's test that timed out

`writes_that_outrun_the_compactions_wait_and_go_on` once saw no write for 120 s, on a machine that gave it about 3% of a core. The new way of saving was suspected.
With and without it, on two seeds, the test passed on 10 to 12 s of CPU. Of that 98% was the compacting thread, which spends most on choosing its steps among some 800 small tables.
The longest stretch with no write took 1.9 and 4.5 s of CPU with the change, and 1.4 and 3.1 without. That explains the timeout, which was not reproduced. Fewer tables would shorten the choice, but a large tower would then rewrite more.
