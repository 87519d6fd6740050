# What fuzzing covers

**Problem.** Every changed decoder was to be fuzzed. Release 0.2.0 had left out the takeover datagram, the admin
interface, payment URIs and references, and encrypted wallet files. Stored records came only from five quiet channels, so
most new tables never had a valid row to damage.

**Choices.**

| Option | Result |
| --- | --- |
| Raw bytes for sealed formats | Not tried: they stop at the seal. The harness opens the seal, damages the inside and seals it again |
| Disks copied between the stages of one life | Line coverage showed no claim stamp and no holder of places: they last only a few packets |
| A copy also whenever a table gets its first row | Chosen. 20 copies, with 13 tables of a relay and 10 of a tower |
| Running nodes on from false records | Not done. A node's own records are its invariants, so each would need checking twice. Only loading is fuzzed |
| Damaging a plan's bytes alone | Rarely leaves valid TOML, so numbers are also swapped for extremes |

**Found.**

| Fault | Fix |
| --- | --- |
| While a close waited for a silent relay, the phone asked the chain again at every answer, for 3 s | A pause of 100 ms, which ends with the wait. A plain 250 ms came first, but could have held the close past its 3 s |
| A relay overflowed on a stored tip of 2³² − 1 | It refuses a tip that is no height |
| A plan overflowed on a huge `tower_changes`. Reading showed the same for a huge group in `tower_groups` | Both are refused by name. Applying all of a new world's limits was rejected, as a grown network's plan might then not open |

**A wrong alarm.** A restore asks every relay, so a phone of an honest relay can rightly complain of the villain's. That
check now spares only those complaints, and only while a relay is a villain.
