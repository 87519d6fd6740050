# A registrar's backup under the latest log

**Found by** an independent test of the operator's tools.

**How it showed.** A backup with no `numbers.db-wal` was copied over the stopped registrar's folder. It served, and a payer paid a number's old owner. The book also failed SQLite's integrity check.

**Cause.** The registrar's own log was still there. SQLite laid its pages over the old file. Every change rewrites the page with the count, so the mixture had the latest count and fitted the mark. The relays' checkpoints of [10001](10001-the-relays-vouch-for-the-registrars-book.md) would fit it too.

**Fix.** After each change the registrar moves the log into the main file, if it can without waiting. A second mark, `filed-COUNT`, has the count that the file has then reached. Each opening reads the file without its log, and refuses if it is behind that mark. `recover` sets such a log aside, and goes on from the backup as it was made.
A rollback journal would not do: one that a kill has left also puts the latest count into an old file.

**What failed.** The first version had one mark, and raised it only after a full checkpoint. An independent test broke that in three ways. A slow `.dump` stopped every change, look-up and start. A full disk stopped a start. And one new command beside a running 0.9.0 made a sound book look old.

**Cost.** One more sync for each change.

**Test.** `a_backup_that_is_copied_under_the_latest_log_is_old_and_is_recovered_without_that`.
