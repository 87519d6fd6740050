# Four leads on servers

From a tester of the core. No code changed.

**A refund is not shown while all towers are down.** True, and meant (R5): until they have the revocation, nothing punishes a state that still has the hold. The promise's table lacked the row. Test: `a_refund_is_shown_only_once_the_towers_are_back`.

**An idle relay gives a replaced tower no edition.** False: a tower that shows none gets one at once. Test: `towers_that_are_replaced_in_turn`.

**A leader that only phones cannot reach keeps leading.** True, and open. Only its followers see the dials, and telling it takes a new note between replicas. Test: `a_leader_that_only_phones_cannot_reach`.

**A link to the chain that is dropped silently holds up broadcasts for 20 s.** True by reading, not run, and open. The chain closes idle links after 60 s, so it takes a firewall that forgets a live one.
A shorter wait would give up on a chain that is busy with a mass breach. A limit on unacknowledged bytes, in TCP, would tell the two apart.
