# The last microseconds of a command

**Overturned** by [2112](2112-never-guess-a-repeat.md).

**Problem.** A `pay` with no id that is killed between noting its success and exiting is paid again by its repeat: 2 of 6,084 killed
commands (journal 256). The note was already one unsynced write, so we had taken the gap for as small as it could be.

We killed `pay --offline` at a uniformly random time after its last line, and gave it again. The gap is the share of runs that paid twice,
times the range. The builds ran side by side on 32 virtual cores, at a load of 28 to 45.

| after the note | range, µs | runs | killed | paid twice | gap, µs |
| --- | --- | --- | --- | --- | --- |
| 0.3.0: the file grows, is closed, and `main` returns | 6,000 | 900 | 197 | 28 | 190 |
| | 3,000 | 1,200 | 509 | 47 | 120 |
| | 1,200 | 2,700 | 1,763 | 303 | 135 |
| An overwrite, then `std::process::exit` | 6,000 | 900 | 197 | 15 | 100 |
| | 3,000 | 1,200 | 498 | 39 | 100 |
| An overwrite, then `_exit` (chosen) | 3,000 | 1,200 | 465 | 0 | |
| | 1,200 | 2,700 | 1,471 | 9 | 4 |

The file was our first suspect, and was the smaller part. The standard library's exit unmaps a signal stack and runs libc's hooks.
`signal-hook` wraps `_exit`, so the workspace still has no unsafe code. No run that succeeded had its next order taken for a repeat.

**What is left** is the end of one system call and the start of the next, and any preemption between them. No call both writes and exits,
and only the parent learns the exit code. A store to a mapped page would save the first call's return, but needs unsafe code and leaves a gap too.
An id has none.
