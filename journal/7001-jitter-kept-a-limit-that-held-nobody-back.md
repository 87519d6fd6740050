# Jitter kept a limit that held nobody back

An independent test of deadlines scripted K55, and the script still failed in some runs after [4405](4405-jitter-kept-the-limit-on.md).

**Cause.** Any one late answer in ten seconds kept the limit. The allowance for jitter covers nine calm answers in ten, and is rough on a young leader, which has seen few.
So the limit could outlast a quiet minute, and then slow the next crowd.

**Fix.** Only a jam, or a caller who is turned away, keeps the limit. During a queue two callers a second pass. If even that turns nobody away, the callers have not made the queue.

**Test.** `jitter_keeps_no_limit_that_turns_nobody_away`.

**Still open.** If callers keep coming, jitter that began with the jam still slows them, for up to two minutes.
