# Nothing said that a group had lost all its records

Bug: from the review in [783](783-what-hand-overs-and-health-still-miss.md). Partly fixed.

**Cause.** Empty towers refill from each other, and cannot tell themselves from a new group.

**Fix.** A relay can: a tower that has lost its disk shows no edition. If that is so of all a group's towers, and none was up beside a mate that had kept its disk, the leader
logs an error and reports the group. `status` and the dashboard call it a problem, and `TowerGroupEmptied` pages.
An idle relay used to hand a new disk no edition, so its next leader would have taken towers that were replaced in turn for a loss. It now hands one at once.

**Tests.** `a_group_that_has_lost_all_its_records`, unmarked. It asked the towers' status, and now asks the relay's. `towers_that_are_replaced_in_turn`,
`a_group_that_has_lost_its_records_is_a_problem`, and `alerts.test.yml`.

**Cost.** A field in the admin interface's JSON. Nothing new is sent or stored, so the report ends with that leader. If a relay is down while all three are replaced in turn, its alarm is false.

**Left.** The records do not come back: no message asks a phone for them. Refusing the group would guard no old state, and stop payments.
Towers that are wiped in turn before they have refilled, or put back from old backups, are not noticed: `towers_that_are_wiped_in_turn` is an expected failure.
