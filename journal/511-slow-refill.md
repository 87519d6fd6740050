# A refill on slow disks deposed leader after leader

Bug: storage 4

With fsyncs of 200 ms and a state of 127 MB, an empty replica met 35 elections in 240 s, and never caught up.

The Raft task reads a snapshot's chunks and old entries itself. Each of fjall's reads takes a lock that a save or a compaction holds
through five fsyncs. Heartbeats stopped, and each election began the snapshot again.

Scans now use the tables as they were when the last save or compaction step ended, and take no such lock. The replica reads old
entries by a scan too. Reading on another thread would also do, but would change the machine and every driver of it.

Test: `a_scan_does_not_wait_for_a_new_list_of_tables`. `slow-refill.sh` of the power-cut rig then finished in 64 s with no election,
in one run. It depends on timing, so CI does not run it.

It costs a direct use of lsm-tree's `create_internal_range`. A read of one key still takes the lock, as lsm-tree has no public
way to make one on a given version. So a disk that hangs just then still blocks those, in a tower or a relay's logic.
`a_read_of_one_key_does_not_wait_for_a_new_list_of_tables` is marked as failing.
