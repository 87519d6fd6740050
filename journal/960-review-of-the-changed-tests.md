# Review of the tests and checkers that changed since 0.5.0

The removed lines of the integration tests, the checkers and `tools/` were read. Each test that a bug report names still exists.

| what had slipped | now |
| --- | --- |
| The ten slow seeds of 0.5.0 were played nowhere, as the roomy ones have other dice. A payer that was not saved in 30 s failed no passing test | `no_splice_pay_within` plays both tens, and fails on such a payer |
| No test reached `up`'s warning of a refused top-up | `if_the_faucet_refuses_its_top_up` |
| `their_trunk_was_idle` gave its towers old disks for empty ones | `a_late_peer_with_an_idle_trunk` has the empty ones |
| A trunk breach's books were allowed to be 246 off | `the_books_of_a_trunk_breach`, expected to fail |
| The signing cheats' judge counted a relay's own sweeps and takings among a phone's fees | Only spends that lead to the phone's coins, and splices |
| P8 took a claim's deadline from the block at which the payer heard *saved*, which can be after the close. Otherwise it was about four blocks too kind | From the first wakes that could have made the lock, by the true formula. The records of three whole runs differ only in [905](905-promise-check-runs.md)'s case. `close_early` is planted |

**Windows of 20** ([195](195-a-fee-in-the-deployment-test.md)). The test for `up` has 20 again, and passed eight runs of eight, four of them on two crowded cores. The deployed one passed four of four on a
busy machine, but on those cores it closed channels in two runs of three, and at 30 in none. A failure that depends on load cannot be an expected one, so it keeps 30, and the simulator has the failure
for certain: `a_relays_restart_costs_a_payee_no_channel`.

**Cutting coins** ([860](860-phones-and-peers-that-sign.md)) cannot be repeated for nothing. Eighty strangers cost a rich relay 88,292, and ten more such waves nothing, across new leaders. Only a funding
that confirms joins coins, and a piece is at least 50,000, so by reading all cuts together cost under 1% of the funds. Test: `strangers_that_never_fund`. Cuts after confirmed fundings are still not metered.

**Held.** The stranger at the faucet and the padded spend assert more than before. The timed refill was never in CI, and still exists. The promise check's deposits and fee limit are as strict.
Fifteen tests of real processes, most of them new, passed together on two cores.

**Left.**

- A penalty is now one transaction for the vault and one for each claim lock. Its tests allow 500 more for each, and half as many blocks again for the locks.
- `tallyfern-check` now excuses a delay of 1 s, as the audit did, and outputs of 58 or less. [784](784-review-of-the-checkers-excuses.md) has narrowed both.
- The cheats' judge never allows more than a fee that was really paid. But it still counts a splice's fee where the relay paid it, so a theft that small could pass.
- P8 does not ask that the commitment has a claim lock, so a needless close passes once any payment's deadline has come.
