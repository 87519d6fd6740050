# One order for forwarding records

Seeds 553855 ([047](047-what-the-seeds-found.md)) and 59145732: two copies of a wallet moved at once, and signed the same count for different
relays. Each relay kept the record that it heard first. The restored wallet's later count was dropped by its relay, which already
named itself, so the others never heard it.

Records now rank by count and then by relay number. A bucket's version is the sum of its ranks, so it also grows when only the relay changes.

The dropping had a purpose: it kept one phone from filling the log of a million records.

| option | why not, or why |
| --- | --- |
| Order alone | Leaves a race: the later count can come before the rival record, and is then dropped. |
| Log every later count | One phone fills the log, 32 records a connection. |
| Keep it unlogged until a rival comes | A wallet that is restored elsewhere could then sign a count below the hidden one. |
| Log it, 128 times for each phone and leader | Chosen. A restore needs 8 at most. |

The first test of the tie passed without the order: it had told every relay of the twin's record except the payer's.
