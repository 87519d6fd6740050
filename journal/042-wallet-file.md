# The wallet's file

**Problem.** A wallet that signs from old or changed data loses the whole channel, and its process dies at any
moment. The logic hands over one turn at a time; the driver has to make that safe.

**Rows.** The account is one value, rewritten in each turn that changes it; each payment is a row, with a partial
index on the open ones. A start reads only those, so it does not grow with history. A column for every field
would allow SQL on payments, but would define each format twice.

**Idempotent `pay`.** The logic knows only open payments, so by itself it would pay a finished id again. The store
has a unique index on the id and is asked first. The same id with other details is an error, since answering
"done" for a different amount would be a silent misread. Ids that the command line picks are random and twelve
digits long: counting from 1 would collide with the ids that people choose.

**One writer.** SQLite's locks order transactions, but two processes could each load state 5 and sign a different
state 6. Options: SQLite's exclusive locking mode, which also shuts out `balance`; `flock` on the database, where
closing that second descriptor drops SQLite's POSIX locks in the same process; `flock` on a file beside it. The
last was chosen. The kernel releases it at any death, so there is no stale lock to clean up.

**Checksums.** SQLite does not notice a flipped bit inside a value, and one in the seed would give a valid wallet
with other keys. Each value carries 8 bytes of SHA-256. `PRAGMA integrity_check` at each start was rejected: it
reads the whole history and still does not look inside values. A damaged index can still hide a row.

**Writes block.** They run on the calling thread. On a blocking pool, a cancelled future could leave a turn stored
and not sent, or polled and not stored; inline, there is no await between poll, store and send, and a time budget
is a plain timeout. After a failed write, memory is ahead of the disk, so the phone refuses all further work.

**Not done.** Keys are not encrypted; every value passes through one pair of functions, where that would go. No
power cut was tested, only SIGKILL.
