# Fuzzing with real nodes and generated messages

## Problem

Release builds abort on any panic, so one reachable `expect` lets one phone stop a relay. Random
bytes do not get past the first signature or hash lookup, and the messages were still changing.

## Options

| Option | Outcome |
| --- | --- |
| Derive `Arbitrary` for the messages | Not built. Its hashes and tags name nothing, and the wire crate would need a feature for it |
| A generator written for each message | Not built. Each new variant would need one |
| Generate from `Deserialize`, out of parts of the same type seen in the traffic | Chosen. One file, and a new variant needs nothing |
| The simulator's world | Not used. It did not exist yet, and a run here starts from a copy of stored channels, with no Raft: 35 to 70 runs a second on one loaded core |

The villain keeps its nodes' real logic and takes over only what it needs, so most runs reach claims,
closes and penalties. In 2,000 seeds, line coverage was 90 to 100% in most files of the relay's, the
wallet's and the channel's logic. The gaps were abandoned fundings (77% of that file) and refund
verdicts (84%); a move was added for each. Drivers and disks are not covered.

## Runs

All on a loaded machine, before splices and backups existed.

| Target | Code | Runs | Failures |
| --- | --- | --- | --- |
| `plots`, seeded | Before any fix | 9,300 | 27 |
| `plots`, seeded | With the first fixes | 99,000 | 1, the withheld share |
| `plots`, seeded | With all fixes | 68,000, in about 20 core-minutes | 0 |
| `plots`, libFuzzer | With the first fixes | 23,877 in 722 s | 0 |
| `decoders`, libFuzzer | With the first fixes | 546,000 in 340 s; 69,000; 203,257 in 101 s | Raft (below); a full disk on the machine; 0 |

## Findings

No input from a phone, relay or tower made a node panic. What was found was stuck states and denial.

| Finding | Found by | Effect |
| --- | --- | --- |
| A payee releases, and stalls | Reading | Forced the trunk on chain. The simulator found it too |
| One hash paid in both directions | Reading | Forced the trunk on chain |
| A forged refund token | Reading, and 1 of the first 9,000 seeds | The payee hung up on its honest relay at every greeting |
| 1,000 letters that cannot be released | Reading | Hid every other payment from the payee, for free |
| One tower attests a wild height | Reading | The phone cancelled every claim |
| A tower acknowledges, and withholds its share, while a mate restarts | Seed 1201816 | The payee never revealed in the clear, and closed on its honest relay |
| A frame of opening requests or empty steps | Reading | Unmetered signing and copying on the relay's one thread. Not timed |
| A height near 2^32 from the chain link | Reading | Unchecked sums in wallets and relays. Only the client's acceptance was reproduced |
| One stranger pings without pause | Reading | See [55](055-sharing-a-listener.md) |

26 of the first 9,000 seeds closed a trunk, and none has since the first two were fixed. Each finding has
a test that failed before its fix. The seeds' meaning shifts with the moves, so the tests name the moves.

The first checks sent the villain away before the bystanders paid, and so missed the lying tower.

A damaged Raft message between replicas stops the receiver (`to_commit is out of range`, in the raft
library). Replicas share one key and Raft assumes honest peers, so this stays, and the target now only
cuts such messages short.

Left open: a stranger's unfunded opening ties up a relay's coin, and one that lists the relay's own coins
as its own freezes those for 30 blocks. The checks do not look at a relay's free coins.
