# A failed node's last line was lost

Found by a tester of the fix in [1162](1162-an-unread-log-and-a-hung-leader.md), which brought it in.

**Showed.** With JSON logs and a reader that was 0.2 s late, a node exited without saying why.

**Cause.** The last line went into the log's queue, and nothing waited for the queue.

**Fix.** A failed node waits until its queue is written, in both formats. It still ends within 5 s.

**Test.** `a_failed_node_says_why_to_a_reader_that_is_late`.

**Cost.** None in format. A panic, and a damaged replica that starts itself again, still wait only 150 ms for a queued line.
