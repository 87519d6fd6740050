# Commands failed with "in use" beside `rekey`

A lead of the tester of the clients, proved on real processes.

**How it showed.** Beside a loop of `rekey`, 27 of 2,978 reads failed, and 5 of 178 runs of `pay` and `sync`.

**Cause.** Every opening finished a wipe that was due, with no lock. SQLite refuses the second of two checkpoints at once.

**Fix.** Only the holder of the wallet's lock wipes. A reader takes the lock for that if it is free, and otherwise reads on. A writer wipes once it has the lock.

**Test.** `a_reader_leaves_a_wipe_to_whoever_has_the_lock`. The same loop now failed none of 4,078 commands.

**Costs.** None.
