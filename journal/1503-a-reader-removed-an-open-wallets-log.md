# A reader removed an open wallet's log

Found by a tester of the clients (clients4-7).

**How it showed.** An app copied its open wallet's files, and `wallet balance` ran once. After a kill the app's later payments were gone, and the wallet was a copy.

**Cause.** Closing the copies' descriptors dropped SQLite's POSIX locks. The reader took itself for the last connection, and removed the log as it closed.

**Fix.** The wallet's own lock survives that. Every connection but the writer's looks at it as it closes, and leaves the log alone if it is held. That takes in a wrong key, and a second writer that gives up.

**Test.** `only_the_writer_removes_the_log`.

**Left,** by reading. Such an app's writes are still not locked against another process's at the same instant, as when that rebuilds the log's index or acknowledges events.

**Costs.** One `flock` at each close.
