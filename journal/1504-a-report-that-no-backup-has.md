# After a restore of a file, a new equal order pays nothing

Found by a tester of the clients (clients4-1). **Open.**

**How it showed.** A `pay` or `withdraw` with no id succeeded. The file was backed up with no `-lock`, and restored. An equal order then said *repeated*, exited with 0 and paid nothing.

**Cause.** A success is noted in the lock files, and reaches the database at the next writer's opening. Until then the file is just what a kill before the report leaves.

**Rejected.** Forgetting unreported orders at a takeover, or those that have finished: a true repeat would pay twice. A commit after the report: a kill in those milliseconds would too.
Refusing the order needs a stored note of which rows are older than the takeover, which is a change of format.

**Test.** `a_report_outlasts_a_backup_of_the_file_alone`, expected to fail.
