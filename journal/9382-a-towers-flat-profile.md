# What is left of a tower's cost

One group of four took 290 payments a second from 60,000 channels, on 6daee090 and a disk, after a set-up that had filled its caches. It spent 0.93 ms on a payment. `perf` with call graphs gave:

| | % |
| --- | --- |
| Links, with the kernel's part | 18 |
| Fsyncs, and writing the log | 12 |
| The event loop and its wake-ups | 10 |
| Filing pages, of which reading the diary's row is 6 | 10 |
| Telling mates what has grown, and comparing what they tell | 10 |
| Opening envelopes, filing records, and answering | 11 |
| The map of unsaved changes; saves | 6; 5 |
| Decoding, and all else | 18 |

Signatures and key agreements are a fifth of a short run, as each channel comes for the first time. They did not show here.

Between `calm-mesh` and `mesh`, a tower's time is about 12 ms a second, and 57 µs for each message. A message's ciphers and hashes need about 5 µs on a hot core, and a payment's fsyncs 50.
So the floor for a payment is near 0.15 ms, and towers are six times above it. **What stands in the way is memory that has gone cold between two beats:** no function has over 5%, and the allocator's 5% is the first touch of new blocks.

## Changed

- **Compactions give way.** In the full-size run, all 60 towers compacted between the storm's 12th and 36th second, as they are loaded alike. Their CPU rose from 7 to 11.7 cores, just as a site was lost.
  The thread is now nicer by 5. More would starve it on a busy machine. It saves no CPU, and its effect on the waits is not measured.
- **One fsync for a beat.** A turn took input for 0.5 ms, so at the storm's peak a tower made 90 fsyncs in its 71 beats. It now takes 3 ms.
- **Growth is appended.** Each upload went into a sorted set for each mate. Repeats now go when a listing begins. Pages and batches are also sized before they are filled.
- **Each mate begins its listing elsewhere.** After a lost site came back, towers took 6.5 cores for three minutes, against 4.3. A returning tower's three mates listed in the same order and at the same pace, so it fetched
  each missing record from all three, and checked each stamp three times. In a local catch-up, stamps were 12% of its samples and serving copies a fifth of each mate's. Each record now comes once, so a refill should also be quicker.
  Pages' signatures (19%) and comparing all names with each mate (15%) stay.

They were timed together with the changes of [9380](9380-packets-are-not-the-cost.md) and [9383](9383-no-fundings-for-towers.md), not apart: release builds of 1b6f3dbf and ef3a077f side by side, on a quiet machine of 32 cores with a disk, for three fresh seeds.

| | before | after | |
| --- | --- | --- | --- |
| `storm`, all servers, µs for a payment | 3201, 3083, 3175 | 3084, 2967, 3069 | −3.4 to −3.8% |
| `storm`, towers | 880, 856, 874 | 787, 753, 777 | −11 to −12% |
| One of four towers down for 29 s at 400 payments a second: towers' CPU, s | 13.2, 12.6, 13.7 | 12.1, 11.6, 12.6 | −8% |

The waits were equal. The last row gains no more than the one above it, so it does not show a gain from the listings' order: only the test's count of bytes does.

## Not changed

- **A payment's messages stay at 10.6, against a target of 8.** [9071](9071-one-page-for-an-update.md) has the reason: each update needs a record and a page at four towers.
  Asking two towers for the height, and the others only when those are late, would save 0.4 when steady. It would make each greeting wait for the slower of two chosen towers.
  Holding an upload back, in case the next one covers it, would have the phone send its record twice.
- Listing growth every 4 s would merge a wake's updates, for about 4% of a tower. Mates would mend a gap later.
- A cache of diaries' rows would save about 4%, for 40 MB.
