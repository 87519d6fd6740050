# A late word that a replica is sound

Bug: a suspicion of the towers' report

A damaged replica gives its store up once both others say that they are sound. It kept such an answer after the link had closed,
and took one from a run that had ended. Then two stores could be gone at once. The fault tests had kept clear of that moment.

It now forgets an answer when the link closes or the run changes, and does not count the first frame of a run.

Tests: `a_damaged_replica_forgets_that_another_was_sound_when_their_link_closes`; and `lost_disks_and_refills_back_to_back_…`,
which no longer avoids the moment, and passed 1,000 seeds.

A disk can still be lost just after a true answer. The two then wait for the operator, and the damaged store is still there.
