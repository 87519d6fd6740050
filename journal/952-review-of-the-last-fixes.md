# Review of the last fixes

Of 921, 763, 764, 766, 897, 898, 923, 861 and 922. It found [950](950-a-part-hid-the-whole.md) and [951](951-a-part-was-kept-with-its-padding.md).

**Parts (921), by reading.** Nobody can pad a commitment: both signatures cover an annex, and Script wants a clean stack. A part has each asked input, and no script of a channel takes more secrets than a part shows.
The resolver reads splits from its own copy, and a part always has an output 0. A funding's part lists all its inputs, so it cannot pass for the wallet's own spend.

**Parts, by trial.** With every script spend but commitments sent in part, all 490 tests of cheats passed, and 132 flows of reorgs, breaches and closes. With fundings and splices in part too, so did 136 of reorgs, openings and splices.

**Undone.** With the fixes of 763, 764, 766, 861, 897, 898 and 923 taken out, their tests fail. Reading found no fault in them.

**The faucet (922).** No test added a relay to a release's network: `a_releases_network_gets_a_new_relay…` now does, for the first and the last. A deployment's upgrade was only read.
It stops every node, as the wire protocol has changed, so no old chain meets the new requests. A `deploy apply` beside a running chain of 0.5.0 cannot fund a node.
