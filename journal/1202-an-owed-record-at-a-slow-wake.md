# An owed record at a slow wake

Bug: the simulator, seeds 1000097000311, 1000097000345 and 1000097000398

**How it showed.** A phone that woke with a penalty record owed sent all that session's records directly. A top-up took a round trip more, and offers waited for a height.
In a script it took 74 s: the phone thought its towers dead, and left its relay in mid-splice.

**Cause.** A record goes directly after 4 s (R19), and a dial by TCP at 3 s takes 6. The relay never had its chance, and the direct quorum then fixed the route.

**Fix.** While the towers are still being dialled, the relay gets a copy, as it does of a claim record. Nothing waits for it. The first quorum ends both requests.

**Test.** `a_record_that_is_owed_at_a_slow_wake_costs_a_top_up_no_round_trip`.

**Cost.** No format. One more copy of such a record, beside three.
