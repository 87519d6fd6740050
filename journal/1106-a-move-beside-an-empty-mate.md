# A tower moved beside a mate that had copied nothing

Found by the tester of the operator's tools, on real processes.

After an interrupted `apply`, `move-tower` accepted a group whose moved tower was still empty. Three such moves left no records, and 8 of 8 breaches went unpunished.

**Cause.** The check that a node can be spared passed over a tower with a later directory than its mates. A rolling restart needs that, as such a tower cannot copy until they know it. Moves and stops used the same check.

**Fix.** Only a restart, which keeps the disk, passes over it.

**Test.** `a_tower_cannot_be_spared_beside_a_moved_mate_that_has_copied_nothing`.

**Costs.** Until an `apply` has finished, a tower of that group stops only with `--force`.
