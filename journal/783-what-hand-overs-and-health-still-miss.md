# What hand-overs and health still miss

Review of [780](780-a-leader-that-kept-leading.md) to [782](782-one-judgement-of-health.md). Reading the lookout, the distances and the hand-over found nothing new.
Towers' own health was false in two states: [892](892-a-tower-that-hangs-or-salvages.md). Two gaps stay open. Their designs were weighed, and not built.

**A peer or a tower that is linked but silent counts as reached.** Keep-alives do not pass through its logic. An honest one is then silent to every
replica, and its own status fails or does not come. Only a liar is silent to the leader alone. A follower's probe ends at the greeting, so counting
silence as a lack would move the lead for nothing. Test: `a_peer_that_is_linked_but_silent`.

**A group that has lost all its records is called well.** Its empty towers refill from each other. A relay sees that each has lost its edition, but it sees the
same when they are replaced in turn, and the next edition ends the sign. It takes a mark that mates hand on with a refill, a relay's record of it, and a way for
the operator to clear the alarm. Test: `a_group_that_has_lost_all_its_records_is_noticed`.
