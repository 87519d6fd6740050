# A disk that hung in a save stopped all reads of one key

Bug: storage, the second suspicion; what [511](511-slow-refill.md) left

lsm-tree holds the lock that reads need through the fsyncs of each new list of tables. If one hung, a tower stopped watching, and a relay's
logic stopped without standing down.

A read of one key now searches the tables as they were when the last change had ended, newest first, as scans already did.
Also, whoever drops the last hold on a replaced table deletes its file, which could be Raft's task or the watch. The store now keeps
replaced tables until a later save or compaction finds them unread.

Tests: `a_read_of_one_key_does_not_wait_for_a_new_list_of_tables`, `a_tower_whose_disk_hangs_in_a_new_list_of_tables_goes_on_watching`,
`no_reader_deletes_the_tables_that_it_was_the_last_to_hold`. CI now runs [a refill](893-a-refill-with-no-clock.md) too.

A read still needs its own blocks. If those hang, a leader falls silent and is replaced, and a tower cannot look the breach up in any case.
Cost: tables that a reader held keep their room until the next save.
