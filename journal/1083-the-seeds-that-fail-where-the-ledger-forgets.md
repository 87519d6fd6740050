# The seeds that fail where the ledger forgets

Not fixed. The simulator found them: the 143 `phone` and `peer` seeds of [857](857-sweeps-before-the-release.md).

**All have one cause.** Each was run three times, with a patched simulator:

| Run | Fail |
| --- | --- |
| As it is. In each, the cheat cycles a commitment at least six times | 143 |
| With no flood | 0 |
| The cheat cycles all but commitments | 0 |

With [1081](1081-a-joint-timeout-and-a-new-leader.md), that last cheat also passed 1,000 fresh `phone` seeds from 97100000 and 1,500 `peer` seeds from 97200000, all on the ledger that forgets.
These runs have no channel from before 0.6.0. That case needs no flood, and now has an expected failure: `in_a_channel_of_an_older_kind_cannot_cycle`.

**No policy ends it.** These were judged on paper.

| Way | Why not |
| --- | --- |
| Offer the child again in each block | The relay does, from its stored state. |
| Offer it several times in a block | The simulated cheat moves once a block, so the seeds might pass. A real one moves last. |
| Put the child on the relay's own balance | The cheat replaces the whole commitment by the other. |
| Close sooner in a flood | The cheat cycles for longer, and honest payees that sleep lose their channels. |
| Hold the refund until the lock has ended | The cheat then freezes a phone's money, to save a relay's. |
| No claim lock in an older channel until it is spliced | A cheat can pass for a slow link or an old wallet, so those would wait over 30 s, or never be paid ([924](924-limits-that-no-format-ends.md)). |
| Deliver on an older channel's success in the mempool | The timeout may still win against an honest, late payee. Its payer would then have paid, and it would have nothing. |
