# A relay that had lost its disks "had nothing left"

Found by a tester of the operator's tools.

**How it showed.** A halted relay with empty disks was drained, retired and removed with no `--force`. Its phones never moved, and it could no longer be abandoned.
`payment` also called a halted or abandoned relay down, while `status` showed its leader.

**Cause.** What is left is counted from the records. Only an abandoned relay adds the channels that the chain shows. And a halted leader answers a search like a follower.

**Fix.** The commands believe no count of a relay whose disks are old or unconfirmed, unless it is abandoned. `retire` and `remove` name the disks.
`payment` says that the relay has halted, and its JSON gains `halted`. Its exit code stays 2, as the relay may have had the payment.

**Test.** `passes_for_neither_well_nor_empty_nor_down`.

**Costs.** After a start of all three replicas, `retire` and `remove` wait for a witness. A relay that is already removed still cannot be abandoned.
