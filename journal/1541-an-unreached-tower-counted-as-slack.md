# A tower that no relay reached counted as slack

Found by a tester of the operator's tools.

**How it showed.** A tower's public port was closed. `status` said "All is well", `deploy stop` of a mate passed, and all payments stopped.

**Cause.** A group's slack and its guards took only the towers' own word.

**Fix.** `GroupView` notes the sound towers that each serving leader does not reach. They are a problem and no slack, in `status` and the dashboard.
`stop`, `restart` and `move-tower` refuse a tower without which such a relay has no quorum. `start`, `apply` and `restart` wait until the relays reach a tower.
Three things are passed over, so that every procedure can end: the unreached tower itself, a relay that reaches none of the group (which is its own problem), and,
in restarts, a relay whose directory is older than the tower's, as it may look for a moved one at its old host.

**Test.** `a_tower_that_a_relay_does_not_reach_is_no_slack`. `a_relay_that_reaches_no_quorum_of_a_sound_group` had asserted "All is well" for this very state.
It now asserts that for the sound network, and that one unreached tower is not called a lost quorum.

**Costs.** A tower's guard asks every relay, so a replica that hangs slows each look by 5 s. No alert tells of one unreached tower: only the gauge `towers_unreached` does.
