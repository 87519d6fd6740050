# An independent review of claims that are signed whole (700 to 703)

**Broke, and is fixed:** 704 to 710. The account also kept version 5, so 0.5.0 would have called a wallet with the new kind malformed. It is now 6.

**Held, by reading:**

- Every path to a phone's signature checks the successes: proposals, drafts, resumed updates and backups. A first state has no claim lock.
- A state that a restored wallet holds unsigned is revoked, or its relay is lying, which could withhold the whole backup as well.
- A withdrawn draft's successes fit no other commitment. A thrifty success gives the host nothing to hang a child on.
- A child that confirms after its payout was counted is taken for the wallet's own spend. Its fee may then be shown twice.
- Each channel builds from its own kind, so both can be live after a reorg. A splice takes the old kind's reserve.
- The splice of an older kind is outside the loss meter, and can be had once. A channel's allowance covers every size of record 3, and no size is one of record 2.

**Changed tests.**

| Test | Verdict |
| --- | --- |
| The checker's `ThiefPaid` | Eased: any spend after a claim or penalty could pay the thief a budget. Only the sweep of a rest may now. `a_thief_sweeps_only_the_rest_of_a_claims_budget` |
| `budgets::`, `cycling::` | Sound. The cheat falls back on what the chain takes. The older kind had lost its test, and has `a_phone_that_refuses_the_newest_kind…`, an expected failure |
| The towers' `pins::` | Sound. They keep the older record, and `claim_ladders::` has the new |
| `a_second_stage_outbids_a_flood…` | Sound. What it left is now an expected failure, at 300 |

**Not built.**

| Idea | Why not |
| --- | --- |
| Make no claim lock on an older kind until it is spliced | A payee would wait for a splice, which a flood holds up. A stranger can burn the same budgets in the new kind |
| Open a published lock of over 150 at the payee's expense | A relay that pads a lock would spend the payee's money. Now the payer is refunded |
