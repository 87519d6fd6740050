# A failover sent payees to their towers

With dockets, the simulator's `a_storm_waits_out_a_slow_host_in_line_and_dials_no_tower` failed: two of 500 payees dialled towers.

All phones lost their sessions in one moment, and those two had their verdicts and were waiting for their dockets' answers. With no session, a docket went directly at once.
So each failover would have sent all such payees to their towers, though they had a new session within half a second.

A docket whose try has failed now waits for a session as a record does: for 4 s, or until the link to the relay has failed three times. If the relay is silent for good, *received* comes up to 4 s later.
