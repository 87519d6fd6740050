# The hang was in the write, not in the compaction

**Problem.** A tower's `major_compact` was seen once to hang on an I/O error.

**What did not show it.** The call returned its error for a table that was missing, short or changed, for an output and a
manifest that could not be made, and under two file size limits. Nor did any of 810 runs hang in which `strace` failed the
n-th call of nine system calls, though most of those failed before the compaction.

**What did.** fjall's one worker flushes nothing during a major compaction, so a write stops at four unflushed memtables.
That wait never looks at the worker. If the disk then fails the compaction and the next flush, the worker ends and the write
waits for ever: the tower neither refuses records nor reopens its store. A named pipe in place of a table holds the compaction
long enough for a test.

**Chosen.** Towers and replicas wait one memtable earlier, in a loop that fails once the worker has. A timeout around the write
would leave a thread holding the store.
