# A second stage that can be raised

Bug: transactions 3, what [406](406-a-payees-first-bid.md) and 626 left

In its own commitment a payee with no coin could pay only the budget: 59 times the usual fee for one payment, and 1.3 times for 500.

**Fix.** The host also signs a dear stage, which adds half the lock, up to 36,000. No record has it, so no relay or tower can spend the payee's money on it.
The phone offers it only where the budget would lose and it would not.

The first sketch had no bound and no delay. But in a revoked state that fee is the relay's money: a stranger could receive, spend all, and publish the old lock with its
dear stage, to a miner of its own. So it is bounded, it waits three blocks, and the relay races for a revoked lock.

A budget that grows with the hashes was dropped. It would take a reserve of 160,000 in every channel, and triple what a stranger can burn.

**Tests.** `a_second_stage_outbids_a_flood_that_begins_once_it_is_shown`; `successes::a_second_stage_pays_the_deadline_fee_at_any_size`, `…taken_before_its_dear_stage…`.

**Costs.** A relay that is out for those three blocks can lose 36,000 more for each lock of a revoked state. A flood, true or feigned, costs a lone payee that much at once.

**Left.** Any fixed fee has a flood that beats it: here 240 times the usual for one payment, and less for a lock under 72,000.
