# A host refused the cap that it had asked for

A test of the cover found it. A saved payment stuck, while its relays opened trunks that were too small. In another run they bid against each other without end.

**Cause.** A guest agrees to its host's cap by requesting it. The host took that for a first bid, and named a larger one.

**Fix.** The host remembers what it asked for, and funds that.

**Test.** `later_payments_leave_the_cap_and_the_room`.
