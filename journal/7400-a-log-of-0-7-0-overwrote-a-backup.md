# A log of 0.7.0 overwrote an office that was put back

This is the rest of OUT-3, which an independent test against SQLite found ([4516](4516-an-old-log-over-a-backup.md)). A log with no stamp was trusted, so a removed token came back.

**Fix.** An office that 0.7.0 made has the schema cookie 4. `VACUUM INTO` adds one, and `.backup` counts from 1. So a log with no stamp is refused beside any other small cookie, and beside a file that has never had a log.
A refusal makes no stamp, or the next try would pass.

**Test.** `a_log_of_0_7_0_is_replayed_over_its_own_file_and_not_over_a_backup`.

**Cost.** If 0.7.0 was killed while it used a backup, its true log is refused too. The refusal says how to keep that log.

**Left.** A plain copy of 0.7.0's file has the cookie 4, and so has the fourth `.backup` onto one file. Neither can be told from the log's own file by its header.
`a_log_with_no_stamp_is_not_replayed_over_a_backup` shows a plain copy. Refusing every random cookie with no stamp made it pass, and was taken out: that also refuses an office that is moved with its own log.
