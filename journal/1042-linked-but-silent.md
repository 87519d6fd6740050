# A server that was linked but silent counted as reached

Bug: from the review in [783](783-what-hand-overs-and-health-still-miss.md). Partly fixed.

**Fix.** A peer that has owed its greeting, or the answer to a notice or a verdict, for 20 s and has said nothing is not reached. Nor is a tower that has owed any answer so.
The status, the dashboard and the alerts show both. For a peer the leader hands over, as for a lost link. A relay with old disks answers no probe, as it would draw hand-overs for good.

**No hand-over for towers.** Two whose disks hang are silent to every replica, and still answer a probe. Every relay would change its leader three times, and all phones would dial again.
The first test assumed that phones go round silent towers. They cannot for a claim that needs a place, so `towers_that_are_silent_only_to_the_leader` is an expected failure.

**Tests.** `a_peer_that_is_linked_but_silent`, unmarked; `a_peer_that_is_silent_to_all`, `towers_that_are_linked_but_silent`.

**Cost.** A peer that answers probes and nothing else gets a liar's three hand-overs in each pause. None in format.

**Left.** A claim does not count as owed, as its answer may wait for the chain. A peer that says anything now and then counts as reached.

`a_second_loss_within_the_pause` stays, and no code was tried. A liar can stage each of its cuts, so any number that is allowed in a pause only moves the limit, and gives the liar as many.
