# A slow disk handed over to an heir that lacked a link

Found by a tester of the fix in [1161](1161-a-leader-with-a-slow-disk.md), which brought it in.

**Showed.** The leader's fsyncs took 1 s, and both followers were cut off from a peer. It handed over, and 81 payments waited for up to 107 s. With a follower cut off from the chain, the lead could go round.

**Cause.** The replica took its followers in turn. Only the lookout knows what they reach.

**Fix.** Once its disk has cost a leader 1.25 s, the lookout asks the followers to try every link, with the note that it already has. It names those that lack no more than the leader, and the replica hands over only to them.
A follower that is hung, damaged or recovering does not answer, so it is not named.

**Tests.** `names_no_heir_that_lacks_more`, `only_to_an_heir_that_the_owner_names`. The tester's script joins the two: no change of leader, and a longest wait of 16 s.

**Cost.** While a leader's disk is slow, its followers dial every server every 2 s. If both lack more, or a peer shuns them, the slow disk keeps the lead, as in 0.6.0. None in format.
