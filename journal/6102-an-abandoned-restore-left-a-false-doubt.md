# An abandoned restore left a false doubt

A seeded test of restores found a lasting `LostPages` (seeds 200040 and 596076).

**Cause.** Pages with a new channel or its first state go ahead of the others. The reader guessed which those were, and knew only the first kind.

**Fix.** The writer marks such a page with the entry `Ahead`, of one byte, and only if an earlier page is unstored. The guess is deleted.

**Test.** `a_restore_that_is_abandoned_after_a_second`.
