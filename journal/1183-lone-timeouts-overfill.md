# Lone timeouts that overfill the blocks

Bug: a cost of [1081](1081-a-joint-timeout-and-a-new-leader.md), open, found by a review

**How it showed.** With blocks of 8 slots, a relay had no leader for the first block of 40 trunk locks' timeouts. At the expiry 16 still stood, where their peer could take them after the refund. With 1081 undone, none did.

**Cause.** Overdue locks go alone first. Their joint timeout pays less than they do together, so it never replaces them, and each keeps its own slot.

**As deployed** a block has 2,000 slots and a trunk at most 2,048 locks, so it takes several full trunks with one expiry, or a longer outage. By reading, a peer could already make its locks go alone, by showing one preimage in each 64.

**What failed.** Having the joint timeout buy out its own locks as a pin. It pays only for locks that are pinned when they go alone, and these are not.

**Not chosen.** A cap on the locks that go alone first. A peer would undo 1081 by adding locks.

**Decision.** 1081 stays. The old bug took nine locks and a change of leader, and the new one takes thousands of locks.

**Tests.** `overdue_trunk_locks_that_overfill`, expected to fail, and `would_overfill_the_blocks`.
