# A restore at 8 kbit/s, traced

The trace was of `wallet restore` in a network namespace behind `tbf`: 8 kbit/s each way, a queue of 8 kB, no delay and no loss. Each figure is one run, on a busy machine.

| Cause | Change |
| --- | --- |
| A restore has no session to measure its link, and dialled three towers and three replicas as on a fast one: padded hellos, copies and two TCP sockets each. Its first page timed out in 3 s and was sent again | Its dials are *shared*, and its pages are allowed 4 ms a byte |
| Only the phone knew that a link was shared. A server sent a window of 12,000 bytes into the queue, and sent it again | The hello says so, and both ends keep two datagrams under way |
| A backup came in frames of 8,000 bytes with no notice. The phone hung up after 10 s, before the first, and so had nothing to resume from. Seven calls in a row failed so | Parts of 1 KiB, each of which is kept and extends the patience |
| The chain sent each of a scan's 64 answers in a packet of its own. The look timed out after 20 s, and `restore` took that for no coverage | Answers to one flight of requests leave together |
| The wallet took its relay for silent before it had dialled it, and called towers for a later directory | Not once a tower has greeted the restore |

| | 1 open payment | 100 |
| --- | --- | --- |
| Before | Exit 1 after 47 s | Unfinished at 90 s |
| Shared dials alone | Exit 1 after 36 s | Unfinished at 181 s, with 157 kB down |
| All five | 40 s | 77 s, with 65 kB down |

The last four were not measured apart. The lab's test with two relays still failed with 100 payments: the other relay answered at once, so the restore stopped waiting, and dialled as on a fast link beside its own backup.
The link now counts as unmeasured until that call ends, and a backup is allowed 4 ms a byte.

A page of the diary is still kept only whole, so a wake must last about 15 s to gain one of 8 KiB.

The simulator's tests that alter or read a backup took it for one part. They now join its parts.
