# Orders that are safe to repeat

`pay` with no id was killed at a random moment, and given again unless it had exited 0. With 0.2.0, all 392 killed orders of 600 were paid twice.
A withdrawal that ran out of `--wait` was too.

An order with no id now gets one, stored under a keyed digest of its payee, amount and memo until its success is reported. The hard part is
when to forget it.

| forget it | why not, or why |
| --- | --- |
| When the order finishes | Another command's sync can finish it, and the script that gave it knows nothing of that. |
| After a while | Any time is too short for one user, and swallows another's second cup of tea. |
| In a commit after printing | The commit and the file's closing take milliseconds, in which a kill hides the success. |
| In one unsynced write to the lock's file, just before the exit | Chosen: 0 of 374 killed orders were paid twice. |

The gap between that write and the exit cannot be closed, only an id does that. If the write is lost to a power cut, the next identical order is
taken for a repeat and says so, which is the cheaper mistake.

An app has no exit code. For it, the report is the acknowledged event, or a repeat that returns the withdrawal as done: without the second, an app that
never reads events could withdraw each amount only once.

`leave` needs no id. Its address is stored until nothing is left to send. A hold of 500 that came back after a close could not pay the fixed fee of 700,
so a rest of up to 1,400 pays the chain's own fee instead.
