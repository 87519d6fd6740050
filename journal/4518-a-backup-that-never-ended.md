# The manual's backup of a busy office never ended

An independent test against SQLite found OUT-4. `.backup` starts again whenever another process writes, so it did not end at 40 sales a second.
The manual now gives `VACUUM INTO`, which reads one snapshot. `a_log_is_replayed_over_its_own_file_and_not_over_a_backup` opens such a backup.
