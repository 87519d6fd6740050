# A paused restore never read the last pages

- **Found by** an independent test of clients' records (t2-record-10).
- **It showed** as missing lines, a false *elsewhere* and a lasting doubt.
- **Cause.** The old phone wrote on between the reading and the backup.
- **Fix.** If a backup shows more than the pages that were read, the wallet reads the whole diary again.
- **Test.** `a_restore_that_pauses_reads`.
