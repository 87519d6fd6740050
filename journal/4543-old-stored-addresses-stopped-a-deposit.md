# Old stored addresses made every deposit fail until a sync

Found by an independent test of the operator's tools (test-ops-7). After a captive portal had answered for the hosts' names, each `deposit` failed at once.

**Cause.** The stored address refused the dial, and the process ended before its look-up did.

**Fix.** If the addresses of an earlier process fail, the dial waits for this process's first look-up, and tries what that finds.
So with a dead name server, a first dial to a dead host fails only once that look-up has ended.

**Test.** `a_dial_that_an_old_address_refuses_waits_for_the_look_up`, which failed before.
