# Phones and peers that sign whatever they like

`--cheat phone` and `--cheat peer` put such a party against two honest relays, and [a judge](../docs/internals/simulator.md#cheats-that-sign) reads the chain.

**The first version found none of seven undone fixes,** in 400 seeds each. Its moves were all there, but each came at a random time, so it claimed too early to steal.
It now lies in ambush: it sits on a lock until the payer's refund, and aims its floods, pins, reorgs and strangers at the relay's deadline.

**The proof.** Each fix was undone alone. A seed counts if it fails then, and passes with the fix. Seeds are from 91,000,000 on; *picked* ones are those of the first 3,000 that have the moves needed.

| fix | cheat | seeds that find it |
| --- | --- | --- |
| relay-1 2, repaid twice | peer | 10 of 176 picked; none of the first 600 |
| relay-1 3, a restore in mid-splice | phone | 3 of 600 |
| relay-1 5, a deadline after a reorg | phone | 10 of 300 |
| relay-1 6, coins kept for fees | phone | 2 of 600 |
| relay-1 7, buying out a pin | phone | 1 of 160 picked; none of the first 600 |
| relay-2 3, a preimage beside a gift | phone | 20 of 300 |
| relay-2 4, coins that closes keep | phone | 2 of 100 picked. That undoing also kept a close from taking another's coin, which relay-1 6 needs too. |
| transactions 2, a claim's timeout cycled | phone | 5 of 120 picked |
| transactions 2, a trunk's timeout cycled | peer | 1 of 600 |
| relay-1 2, never repaid; K2; relay-2 7 | | **None** of 100 each. They need an honest peer's trunk to close, a deep reorg, or an honest payee that moves twice. |
| relay-2 2, 8 and 9 | | **Not tried.** No run has a waiver between honest relays, an abandoned relay or a deep reorg. |

**Found.**

- One silent relay kept a restore from ending: [861](861-a-restore-and-a-dead-relay.md).
- On a ledger that forgets, and in a flood, a phone or a peer cycles out the child of its relay's commitment until the lock is lost. [750](750-review-of-trunks-and-drains.md) has
  the trunk's case. The phone's is open too: `forgets::a_payee_cannot_cycle_its_relays_commitment`. Raising the child's bid in each block would only let the cheat burn the lock, and a miner evicts for nothing.
  The judge does not excuse it, so these seeds fail.

**The last runs,** with 861 fixed: 8,000 `phone` seeds from 91,030,000, and `peer` 3,000 from 91,020,000 and 4,500 from 91,040,000. None fails on this chain's own ledger.
43 and 16 fail on one that forgets. Each has a flood, cycling, and a relay's commitment that was accepted with a child in five blocks or more; a few were read in full.

**Where the judge was wrong.**

- It left out the fees of holds, trunk locks and plain vaults, so up to 11,000 seemed lost. Such a spend now counts if it pays the relay, and otherwise only its prepaid 160.
- It took for paid an update whose signature the cheat had withheld, and a claim on a revoked state that was punished. It now goes by the published state and the relay's own.
- It had no item for cutting coins. 80 strangers with no money that leave openings unfunded make a relay cut 2,048, for 88,000. That is the documented supply, so the
  allowance is now 43 for each piece, up to 4,096. The loss meter does not count it, and no run has shown whether strangers can have it repeated.

**Not covered.** Outages, deep reorgs, older kinds of channel, and hundreds of locks. A relay's worth is one sum, so a cheat's gift can hide a theft of the same size.
