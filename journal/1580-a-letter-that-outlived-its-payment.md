# A letter outlived its refunded payment

Found by a tester of the core, in part `deep-reorgs` of `tools/promises`, 5 times in 5.

After a deep reorg, payees' `sync`, `deposit` and `leave` failed with "cannot be collected yet", and would have until the cutoff. A breach of the payer's channel did the same, with no reorg.

**Cause.** A relay refunds a held payment at once when its hold is gone, and told the payee's relay nothing. That took each refused release as a reason to try again.

**Fix.** A plain refund before the cutoff sends `Withdrawn`, and so does each later release of that payment. The decision is recorded by then (R1), and a relay
drops only a letter on which no lock rests. It now also tells a payee that is awake. A relay with old disks sends none, as its payers' refunds rest on the letters (R24).

**Tests.** `a_letter_is_withdrawn`, all of which failed before. The first try did not tell a payee that was awake, as the session had forgotten the letter by then.

**Open.** The letter stays until its cutoff if the payee's relay missed the word, and the payer's relay has forgotten the payment before the release: `its_refund_was_missed_and_forgotten`.
To withdraw whatever has no record would let a relay that does not yet know that its disks are old destroy those letters. The letter of a refund in doubt stays too (no test), as a claim may still need its verdict.

**Cost.** One message for each early refund. No format has changed. A relay that gets old disks afterwards can no longer prove that refund: [1690](1690-a-withdrawn-letter-and-old-disks.md).
