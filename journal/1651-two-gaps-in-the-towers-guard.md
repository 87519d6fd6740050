# Two gaps in the guard of a needed tower

Found by a tester of the fix of [1541](1541-an-unreached-tower-counted-as-slack.md). Both are open, and no worse than in 0.6.1. Each takes a tower that a relay does not reach, of which `status` warns.

**After `add-relay`.** The towers restart first. One with a newer directory than the relay's is excused, as it may have moved, so its needed mate is restarted too.
No status tells a moved tower from a closed port. Without the excuse, by reading, a move together with `add-relay` could never finish. Test: `is_not_restarted_after_its_unreached_mate`.

**With no leader.** Only a leader tells which towers it lacks, so `stop` passes while there is none. To refuse then would let one dead relay hold up the repair of every tower.
Test: `is_not_stopped_while_its_relay_has_no_leader`.

Both tests use scripted statuses. A fix needs a status to say more, and the scripts must then say it too.
