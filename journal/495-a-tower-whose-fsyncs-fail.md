# A tower whose fsyncs failed exited after a minute

Bug: storage 6

It gave up a readable store whenever there was room. The reopening failed, and ended the process. Now it reopens only after a test file has synced, and not during a compaction,
which it would wait for without watching. A store whose log cannot be opened for writing is read, with `Full` for every upload: a record that reads back may not be durable.
A damaged store, too, is set aside only when the disk can take a new one.
Any other error of the system has it try again each second. EIO on a read counts as damage, or the same read would fail after each reopening.

Tests: `a_tower_whose_fsyncs_fail_goes_on_watching`, `a_tower_that_starts_while_its_log_cannot_be_synced_watches_and_acknowledges_nothing`,
`a_damaged_store_is_watched_from_until_the_disk_takes_writes`.
Failed: a start while every fsync fails, as fjall syncs when it opens (`a_tower_that_starts_while_every_fsync_fails_watches`).
