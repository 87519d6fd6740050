# The servers' new storage and transport under test

Deltas, stored indexes, the one datagram loop, renewals and pages' marks were tested on real processes. No confirmed data was lost. The machine has 32 cores, and its load was mostly 70 to 300.

## The promise check

Seed 604219 on 3b95ffe0, with 0.6.2 as the old release, gave **45 cases with no excuse**, and 51 that only the docs excuse. All 89 planted lies were found.

| cases | finding | cause |
| --- | --- | --- |
| 36 | P11, `busy`: a payer did not hear within 30 s | Real. Those that were read are payments of a stalled outbox at 8 kbit/s. The last run had 442 |
| 5 | P34, `lost-site`: no payment began and was saved within 8 s | Load: `pay --offline` took 7 s. The part held when it was played again at a load of 112 |
| 2 | P1 and P2: one id was both rejected and delivered | The judge, as below |
| 1 | P3, `slow`: a top-up at a round trip of 3 s took 30.1 s | Not traced. Such wakes took 25.3 s in the last run, and 25.6 to 30.1 s in this one, at a load of 150. Played again, none was late |
| 1 | P21: a handover used up its tries | The new part `upgrade-power-cuts` kept the servers down for 209 s. Handovers and restores now wait for its cuts to end |

A lost phone had only queued an order, and rejected it once it was superseded. The restored phone was given the order again, and paid it once, under another hash. That is as documented,
but the judge knew payments by id alone. It now sets such a rejection aside, if that file never saved the payment and nobody has its hash. A planted lie checks the rule. Judged again, the run has 43 cases.

## With every bound made tiny

A small run never saves its tables, pages a record out or renews a channel. So a second build kept 4 records in memory, saved every 60 to 200 KB, kept 64 KiB of Raft's log,
cut entries at 16 KiB, and renewed a channel after 8 blocks and 2 updates.

| run on that build | result |
| --- | --- |
| `day`, `wallets`, `power-cuts`, `full-disks`, `deep-reorgs` | No case without an excuse |
| `pairs` | One span with no payment begun and saved, at a load of 306. None at 15 |
| `upgrade-power-cuts` | Three handovers used up their tries, as above |
| 2,400 seeds from 73000000 | Six ended with a renewal unconfirmed or unburied. In 73001516 a lost last page leaves payments with no outcome, as it does on the usual build |

After the runs of both builds, 276 replicas' disks were opened and given to `Relay::check`, which compares every index and sum with the records. All passed, and replicas with the same log had the same state.
None of about 200 restores raised the alarm of [2963](2963-ids-that-towers-have-lost.md). They were all on fast links. The power-cut rig passed.

## Indexing an older relay

A relay of 0.6.2 had 20,000 phones and 100,000 held payments. Its first six leaders were killed, each a little later. The seventh served after 2.9 s, and took 426 MB.
The indexes go into one batch, here of about 50 entries, or 25 MB. A leader resigns over a batch of 512 MiB, so about two million payments would stop the upgrade. That size was not run.

## A wallet that never reached its new relay

A restored wallet had a channel at one relay, and still wanted the backup of another, which refused every dial. Each call for the backup began the visit there anew.
Once a refusal took over half a second, `sync` gave up before it had dialled the current relay, every time. Slower refusals in the transport exposed that, and the simulator shows it at a round trip of 600 ms.
A call that fails now ends the visit too.

## One key for pages' signatures and marks

The review found no flaw. A mark covers the whole page with its signature, so a relay cannot spoil that and keep the mark. A name's negation has the same X25519 key, but another tag, and so another secret.
Keys of low order are refused. A mark is cut from the same derivation as an envelope's share, which a tower gives out only for an envelope that the key's owner has sealed.
