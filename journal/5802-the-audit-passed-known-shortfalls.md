# The audit passed known shortfalls

A review of the checkers found that the audit and `tallyfern-check` excused a relay whose pair lacks a member (K21), though two of its replicas run.
They did the same for every wait, late outcome or *elsewhere* whose cause the manual lists. So exit code 0 did not mean that the promises had held.

Each such case is now a violation of the kind `shortfall`. Only the promises' own excuses remain, such as a payment that is no longer held.

**Cost.** A run with a long outage, such as `scenario outage-past-expiry`, can now exit with 1.

Tests: the cases of `lab/tests/audit/payments.rs` and `check/tests/planted` that expected nothing now expect that kind.
