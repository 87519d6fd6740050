# A record that read back and was never written

Bug: storage 5

A tower met one failed fsync, reopened its store, and acknowledged later records. After a power cut they were gone, and a breach
went unpunished.

Linux marks the pages of a failed fsync clean and keeps them. The reopened store replayed that record, took a second fsync for
proof, and wrote after it. On the disk the log had a hole.

Each start now writes the last record again before its fsync. Only the last can be in doubt, as a store stops at its first failure.
The bytes are the same, so a torn rewrite does no harm.

The first version failed the start if that write failed. A full copy-on-write disk refuses even an overwrite, and a tower on one
must still watch. So with no room the store opens, and takes no write.

Test: `cases.py failed_fsync` of the power-cut rig, which models the kernel; no real device failed. It costs one record's write a start.
