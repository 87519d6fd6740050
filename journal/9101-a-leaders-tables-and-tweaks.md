# A leader's tables and tweaks

A profile of 0.8.0 in the storm (four relays, 215 payments a second each, data in memory) divided the relays' CPU so:

| | % |
| --- | --- |
| The leader's logic | 52 |
| of which verifying; signing; tweaks | 8.1; 5.6; 4.2 |
| of which the tables' caches; reads of the store; writing the batch | 5; 3.7; 3.1 |
| The leader's sockets, on the stand-in | 28 |
| Raft and the stores of all three replicas | 20 |

**Tables.** Each change of a record entered two B-trees and looked the record up three times with SipHash. Now the record carries its own flag and mark, and the map uses foldhash with a random seed.
The keys that the store may lack are sorted only when a table is read by range, which most never are. Rosters use a hash map, and rows are encoded in one buffer that is kept. Frames, batches and scripts start with their usual size.

**Tweaks.** Every output key is the same point plus a public multiple of the generator. A table of 8,160 multiples turns that into a sum of 33 points, by the library's own addition: 9 µs for 20, in a hot loop.
A process makes the table only after 2,000 keys, so a phone does not pay for it.

| Tried, µs in a hot loop | sign | verify | tweak | |
| --- | --- | --- | --- | --- |
| libsecp256k1 as bundled | 20 | 32 | 20 | |
| The same, with all inlined, or with BMI2 | 19; 21 | 33; 34 | 20; 21 | No gain |
| Its release 0.8 | 15 | 32 | 20 | Its Rust wrapper blinds anew after each signature, which costs more than is gained (2902) |
| A tweak as a multiple of the generator and a sum | | | 21 | No gain |
| A tweak from the table | | | 9 | Taken |

**Not changed.** `cover()` is no longer read for each offer: the headroom has kept it since this release's work on funds.
In the simulator's traffic, where nearly each input has a turn of its own, leaders still write 57 rows for a payment, and allocate 680 times. A payment that travels alone writes its channels 13 times and its two records 15 times. Most other rows are indexes that a new leader needs in order to serve at once.
The earlier prototype that applied every 5 s and compressed nothing gained 2%, which bounds what fewer rows could save the replicas. A channel is still stored whole, so a payer with thousands of holds still writes all of them in each step.

`relays_do_no_more_for_a_payment_than_their_best_so_far` holds the rows, bytes and allocations. Journal 9103 has the times.
