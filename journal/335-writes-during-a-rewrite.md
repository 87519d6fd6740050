# Writes go on while a tower rewrites its tables

**Problem.** `major_compact` stalled a tower's writes for 6 s, and mates have the same waste, so they stalled together. fjall's one worker waits
for it before its next compaction, and so flushes nothing. The second save then stops every write, for as long as the rewrite lasts.

| option | result |
| --- | --- |
| Compact in slices | Not possible: the types that a strategy needs are private to the library. |
| Rewrite only when quiet | Not built. A rewrite of 200 GB outlasts any quiet. |
| The saving thread flushes by itself meanwhile | Chosen. With a named pipe holding the rewrite, ten saves pass, and without the change they hang. |

Writes still stop after 26 saves in one rewrite, as each slows reads. Each tower of a group also bears 5 points more waste than the one before,
which parts them when waste grows slowly, but not after a mass burial. That has no test, and nothing was timed on a large store.
