# A tower that started on a hung disk never watched

Bug: new, of the kind of [881](881-reads-on-a-hung-disk.md)

An opening syncs, so it lasted as long as the disk hung, and the tower did not even listen.

If an opening takes 15 s, the tower now watches from [what it can read](882-reading-without-fjall.md), and answers `Full`. The opening goes on, and
the tower changes over when it ends. Giving it up would have kept a store that is only slow from ever opening.

Tests: `a_tower_that_starts_while_every_fsync_hangs_watches`, `a_tower_whose_store_is_slow_to_open_takes_uploads_once_it_has`.
Cost: meanwhile the log's changes are in memory twice, and the change-over closes the tower's links once. Stores that it had set aside are not
looked into until the disk answers.
