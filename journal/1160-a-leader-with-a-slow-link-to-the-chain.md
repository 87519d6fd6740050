# A leader with a slow link to the chain kept leading

Found by a tester of the core.

**Showed.** With 3 or 4 s on the leader's link to the chain alone, its relay paid nobody. With 8 s it handed over.

**Cause.** Reads of the tip time out at 2 s, so the height was never fresh. Blocks have 5 s, and came two at a time. That counted as a backlog, and a leader in a backlog lacks nothing.

**Fix.** A backlog counts only while the last read was answered in time, and asks for another read if it was not. A follower's probe is such a read, so a chain that is slow for all moves no leader.

**Test.** `a_backlog_counts_as_the_chain_only`. The tester's script on real processes: 30 payments missed before, none after.

**Cost.** None in format.

**Rejected.** Asking that a backlog shrinks. A leader that is short of CPU would hand over, and the next would be as short.
