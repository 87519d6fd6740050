# A joint timeout and a new leader

Bug: what [746](746-timeouts-behind-their-neighbours.md) left, from the list of known bugs. It needs a ledger that forgets, and no flood.

**How it showed.** A peer cycled out a trunk's joint timeout with the success of a lock of 1. If the relay then changed leader two blocks before the expiry, or had none for the
last block, the peer took a large lock after the payer's refund.

**Cause.** A leader learns what was shown only after its broadcast. So it offered the joint timeout once more, and each new leader did so again. The cheat removed that and showed nothing of the large lock.

**Fix.** In the first block in which a leader offers an overdue lock alone, it holds that lock's group back. The cheat must show the large preimage a block sooner, which leaves one to spare.
If the lone offers are refused, as they are while the group's own waits in a flood, the group's is made at once.

**What failed.** Holding back a group that had met a rival lost the price of its pin, and changed how that was bought out (`a_pin_on_two_trunk_locks`). Such a group is not held back.
A first test, whose cheat cycled only one neighbour, passed with no fix.

**Tests.** `by_its_neighbours_when_the_leader_changes`, `by_its_neighbours_when_a_block_has_no_leader`.

**Cost.** A relay that is late for a trunk's timeouts sends one transaction for each lock, in place of one for 64.

**Left,** by reading. A relay with no leader for two of the three blocks before the expiry.
