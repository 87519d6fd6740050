# A late answer to a trunk that was given up

Bug: a fault of [743](743-thin-and-stalled-trunks.md), in 6 of 6,000 random runs (seed 92000820)

**How it showed.** An honest host was slow for ten blocks. Its answer was logged as a violation and cost the link, or was taken for the answer to the next request.

**Cause.** One side gave the opening up, and the link stayed.

**Fix.** A host answers each step in order, so a guest counts off the answers that it has given up on. A host refuses a step that comes after it gave up.
Hanging up would also do, but would fail the payments on that peer's other trunks.

**Tests.** `a_late_answer_to_a_trunk`, `a_late_answer_is_not_taken`. It costs nothing.
