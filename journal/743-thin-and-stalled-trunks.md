# No thin trunk, and no opening without end

Bugs: relay-1 10; a suspicion of relay-2

**How they showed.** A guest had its host's reserve in eight trunks to which it brought 1. One that never finished an opening kept the host's coins for good.

**Fix.** A guest brings at least the reserve, unless the host wants the trunk. An opening that ten blocks have found unfinished gives its coins up, and
none begins with that peer for ten more. Asking anew gains no time. A `trunk_balance` under 20,000 counts as 20,000, so that its trunks can carry a lock.

**Tests.** `a_host_gets_its_reserves_back`, `a_peer_that_never_finishes_a_trunk`.

**Cost.** A peer that hangs in an opening waits up to ten blocks for the next. A cheat still has one trunk's coins set aside half of the time.
