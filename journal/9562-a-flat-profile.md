# A flat profile

`perf` with call graphs, on 52e9eb8c in `storm` with data in memory. Relays took 74% of the servers' CPU.

| | % of the relays' |
| --- | --- |
| Verifying | 15 |
| Signing, and making key pairs | 11 |
| Building what is signed, of which half is Taproot's tweaks | 7 |
| X25519: four for a wake, and one for a notice | 6 |
| Replicas' threads and saves | 20 |
| of which deltas; the map of unsaved changes | 5; 4 |
| The leader's sockets, without handshakes | 13 |
| Reads of the store's tables | 3 |
| Encoding changed records; stopwatches | 3; 1 |
| The rest of the logic, where no function has 2% | 21 |

The call graph and the code showed no signature that is made or checked twice, though they were not counted. Blank drafts served 99% of the batches of claims, and none missed. Key pairs are made once for each channel that is read, and the other side's key is parsed once.
A quarter of the towers' time went to each channel's first ticket, stamp and key agreement. At full size curves are about a twentieth of a tower, so this shape overstates them.

## Changed

- **Signing uses libsecp256k1 as the crate `secp256k1` 0.31 has it.** `bitcoin` brings 0.29, which still verifies. A test compares the bytes of both.
- The table's points for a tweak are copied before they are added, so that their cache misses overlap.
- A relay that is within its bound on losses no longer reads a phone's account at each look for a splice.
- The plain digest keeps its keyed state, and a lock's output and a page's subject are allocated once.

Together they gain [1 to 3%](9561-what-sharing-costs.md#a-pool-that-sleeps). They were not timed apart on servers. 200 seeds of the simulator have the digest that they had before.

| µs, the least of 400 interleaved rounds | 0.29 | 0.31 | 0.33 |
| --- | --- | --- | --- |
| A signature | 23.1 | 19.9 | 47.3 |
| A verification | 36.4 | 37.3 | 34.8 |

0.33 blinds its context anew after each signature, and only unsafe code can avoid that. Its verification is not worth a third copy of the library.

## Tried in vain

- **The C compiler's flags,** with that finer method: `-O2`, x86-64-v3, the assembly and no vectorizing gained nothing. x86-64-v3 lost 7%.
- **jemalloc.** 3 to 4% of the samples are mimalloc's first touch of a block, and jemalloc hands out the last that was freed. It took 0.6 to 1.1% more CPU with huge pages, and 3.5 to 4.4% more without. mimalloc has them already.

## Reasoned, and not built

- A hash table for the unsaved changes, which is sorted only for a range or a save: about 1.5% of a relay. But a leader's ranges would then sort on its deciding thread.
- One filter over all of the first level's runs: their filters are 1.7% at full size, and every replica would pay to fill it.
- Encoding a hash in one step, and not byte by byte: 1%. postcard has no such step without a length, except for floats, whose bits some processors change.

**Half the CPU is out of reach with this wire.** Curves alone are over a third of a relay, and the protocol needs each of them. Beside them, no function has 5%.
