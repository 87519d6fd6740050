# Since when a tower has its group's records

**Problem.** A relay guessed whether a group had lost all its disks from which towers were up beside which. It missed towers that were wiped in turn before they had refilled,
and raised false alarms over towers that were replaced while it was away.

**Decision.** Each tower stores the first tip that its store saw. When it has copied all that a mate has, it takes the mate's height if that is lower. It tells relays that height in its greeting.
A relay stores the height of a group's first acknowledgement. If every tower began later, nothing is left of the disks from then. That replaces the orphans and their seals.

A greeting can be from before a refill. So a relay that suspects a group dials the other towers anew, and believes only those answers. Having a tower hang up whenever its height falls
would do too, but would cut relays' links at the start of every new network.

**Not built.** Towers could attest a count of each channel's records, and a phone that finds too few could splice. That would guard the phone, where this only tells the operator, and it would catch old disks too.
It adds to every attestation, and a channel's records may lie in several groups. `towers_that_all_get_old_disks` is the expected failure.

Tests: `towers_that_are_wiped_in_turn`, `towers_that_were_replaced_in_turn_unseen` and `towers_that_a_relay_has_never_met`.
