# An unread log hung a leader, which kept the lead

Found by a tester of the core.

**Showed.** With the leader's standard error full, its next line stopped the relay until somebody killed it. Towers and the chain stopped likewise.

**Cause.** Each thread wrote its own lines. And Raft's thread sent heartbeats whatever had become of the logic.

**Fix of the log.** A node's lines go through a queue of 1 MiB to a thread. Past that they are dropped, and counted in a later line. An author waits up to 150 ms for its line, so a sound log is still whole at a kill or an `exec`.
It does not wait behind an overdue line, nor for more than a twentieth of the time. A process that has failed or panicked ends within 5 s, though it cannot say why.

**Fix of the hang.** The logic gives its replica a pulse. After 15 s of Raft's ticks with none, the replica gives up the lead, and stands again only if no other wins. That wait doubles each time, so work that is too long for every leader ends.
A load has 60 s more. Resigning is not enough, as the stand-in keeps a hung leader's links up and takes dials: a task closes them when the term ends.

**Tests.** `nodes_whose_logs_are_not_read`, `an_unread_log_keeps`, `whose_owner_hangs`, `work_that_takes_every_leader_too_long`, `links_end_with_the_term`. No test hangs a real relay's logic.
The tester's script did, on a build with the old log: the payment came 16 s later.

**Cost.** A thread for each node. A log that is not read has gaps. None in format.

**Rejected.** Ending the hung process: with another replica down, the relay would wait for both (R17). `tracing-appender`: it cannot wait for a line, so the last ones before an abort or an `exec` would be lost.
