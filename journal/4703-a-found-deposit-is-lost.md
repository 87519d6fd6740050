# A second restore loses a found deposit

An independent test of the wallet found that a deposit which one restore had listed was `brought_forward` after the next (W5). The diary dropped transfers until the restore had a volume.

They now wait for that volume. A restore in place also writes the rows that the diary lacks ([4700](4700-one-join-for-transfers.md)).

**Test.** `a_deposit_that_a_restore_finds_outlasts_the_next_restore`.
