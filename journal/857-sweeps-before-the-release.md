# Sweeps before 0.6.0

Bug: none; fresh seeds, in release builds

| commit | cheat | seeds | failed | where they are traced |
| --- | --- | --- | --- | --- |
| 8546195 | None | 6,000 from 92000000 | 18 | Take-backs, nine: 748. A late answer to a trunk, six: 747. The simulator, two: 854. A restored payee: 980 |
| 8325f89 | None | 20,000 from 93000000 | 3 | 980 |
| 8325f89 | `relay` | 20,000 from 94000000 | 3 | 990 to 992 |
| 8325f89 | `phone` | 15,000 from 95000000 | 94 | 93 are on the ledger that forgets |
| 8325f89 | `peer` | 15,000 from 96000000 | 50 | All are on the ledger that forgets |

Those 143 were not traced one by one. In the smaller sweeps of 860 all such seeds were a cycled child of a commitment, which is a known issue.

95007135 reports that a step left before its state was durable. The cheat had named a made-up channel 2 ms earlier, in a frame that was still on its way, and
the check looked for the step in that channel. That was read from the trace, and the check is unchanged.

Both tests of 20,000 stalled claims pass in a release build: `twenty_thousand_stalled_claims_in_one_block` before 712,
and `twenty_thousand_stalled_payees_that_close_at_once` on 4d8cd0a. Neither has been run since 940 changed when a payee reveals.
