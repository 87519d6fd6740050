# An old log overwrote an office that was put back

An independent test against SQLite found OUT-3. A kill or a snapshot leaves `NAME.wallet-office-wal`, which SQLite replayed over a backup. A removed token paid again, and events were lost.
A counter in the database would miss a backup that is older than the log. So the first to open the office now gives it a random schema cookie, and notes that in `NAME.wallet-office-stamp`.
A log beside a file with another cookie is refused by name. It is not deleted, as it may hold the only copy of the latest events. A log of 0.7.0 has no stamp, and is trusted.
Opening the office takes a few more writes. Test: `a_log_is_replayed_over_its_own_file_and_not_over_a_backup`.
