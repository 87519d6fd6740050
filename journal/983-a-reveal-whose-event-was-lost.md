# A reveal whose event was lost

Bug: a fault of the `deadline` check, seed 93009074; see [980](980-a-restored-payee-after-its-own-breach.md)

**Cause.** The check took the first `Pending` event for the reveal. A crash at that write loses the event, and a restore then shows one much later.

**Fix.** If the preimage left for a relay before the first event, the wake in which it left is judged. All else is as before.
The stored record would have been a weaker witness, as a phone can be lost with it before anything has left.

**Test.** `a_reveal_whose_event_was_lost_is_judged_by_its_own_wake`. The seed fails without the fix, and passes with it.

**Cost.** None.
