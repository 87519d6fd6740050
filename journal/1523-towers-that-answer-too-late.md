# Towers that answer too late

Found by a tester of the core, on real processes.

**How it showed.** A leader was 3.2 s from its towers. Phones that woke were not paid, and `status` said that all was well.

**Cause.** A request is forgotten after 3 s, but a later answer still ended its tower's silence.

**Fix.** A tower also counts as unreached once its answers have been late for 20 s. That ends with one in time, a request that its group completes, a new link, or 20 s with no late one. Only the status changes.

**Test.** `towers_that_answer_too_late_are_shown`.

**Still open.** Those payments still wait, and the leader stays (`answer_only_the_leader_too_late`). A follower's probe cannot tell such towers from those with slow disks, and a longer lifetime would hold a phone's eight requests for longer.

**Costs.** None.
