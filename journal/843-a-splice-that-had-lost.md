# A splice that had lost

Bug: a suspicion of the transactions review

A top-up lost to another spend of the relay's coin, and the old channel went on. A deep reorg then confirmed the splice, and the payee lost all that it had been paid since.
No funding was void, so the relay made no amends.

A channel whose splice has lost now takes no payment until it is spliced again, or 100 blocks have passed. The same reorg then voids the second splice, and amends follow.
Closing would have cost an honest phone a penalty window. Amends for the old channel would have needed a new record.

That showed three faults in a race of two splices:
- The wallet dropped the first splice's channel while it was in a block and not yet final, and never closed it.
- The relay closed the channel that both had spent, and moved the holds there. They now go to the winner. This one was found by reading.
- The relay kept that channel for as long as the void one.

Cost: a free splice after each that loses. While the relay refuses it, payments wait, for 100 blocks at most. As in any void splice, the relay loses what the phone had spent.

Test: `a_splice_that_had_lost_and_is_confirmed_by_a_reorg`.
