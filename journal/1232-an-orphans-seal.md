# A change of leader hid a group's loss

Found by the tester of the servers' fixes, on real processes. It follows [1043](1043-a-group-that-lost-its-disks.md).

**Showed.** Three towers were wiped, and the relay's leader changed before the last was back. Nothing was reported.

**Cause.** The first leader handed the empty tower an edition, so the next took it for one that had kept its disk.

**Fix.** A tower that has met no mate with a disk gets its editions under another seal, which any leader knows. It gets the usual one once it has met such a mate, or the loss is reported.
Nothing new is sent or stored. A leader of 0.6.0 takes that seal for no edition.

**Dropped on paper.** Handing it none: two empty towers are a quorum, so payments would go on with no witness, and a restart would wait for the third.

**Tests.** `a_group_that_has_lost_all_its_records_is_noticed_across_a_change_of_leader`, and `towers_that_have_refilled_since_they_were_alone`.

**Left.** The same tester's false report, after an upgrade of an idle relay whose towers were all replaced in turn under 0.6.0. They show it just what a true loss would.
Trusting only editions of the new release would hide true losses, and a new edition at the upgrade would spoil an idle relay's backups. `towers_that_were_replaced_in_turn_unseen` is an expected failure.
