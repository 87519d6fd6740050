# A follower looped on snapshots

- **Found.** By a review of deltas (K61, [3090](3090-a-review-of-deltas.md)). A leader with no chain stayed, as its only heir never caught up.
- **Cause.** The leader dropped the entries after a snapshot while it sent that snapshot, so the follower needed another.
- **Fix.** From the start of a snapshot until that follower has caught up or is marked as away, the leader keeps four times as much log.
- **Test.** `a_slow_heir_that_has_needed_a_snapshot_catches_up_and_takes_over`. Of its 40 seeds, 2 failed before.
- **Cost.** A leader's log can reach 1 GiB. If a relay logs more than that during one snapshot, the follower still needs another.
