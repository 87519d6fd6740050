# A registrar's backup under the latest log

**Found by** an independent test of the operator's tools.

**How it showed.** A backup with no `numbers.db-wal` was copied over the stopped registrar's folder. It served, and a payer paid a number's old owner. The book also failed SQLite's integrity check.

**Cause.** The registrar's own log was still there. SQLite laid its pages over the old file. Every change rewrites the page with the count, so the mixture had the latest count and fitted the mark. The relays' checkpoints of [10001](10001-the-relays-vouch-for-the-registrars-book.md) would fit it too.

**Fix.** The mark is raised only once the change is in the main file. Each opening reads that file without its log, and refuses if it is behind the mark. `recover` drops such a log, and goes on from the backup as it was made.
A rollback journal would not do: one that a kill has left also puts the latest count into an old file.

**Cost.** One more sync for each change.

**Test.** `a_backup_that_is_copied_under_the_latest_log_is_old_and_is_recovered_without_that`.
