# A backup replaced the last one before it was on disk

Found by an independent test of the operator's tools (by reading). A power cut or a disk error could leave an empty file in place of a good backup or estate.

**Cause.** `write_whole` renamed its draft, and then synced it.

**Fix.** It syncs first.

**Test.** `a_backup_that_does_not_reach_the_disk_replaces_no_earlier_one`, which failed before.
