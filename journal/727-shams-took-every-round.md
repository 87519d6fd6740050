# Open claims took every round

Bug: a suspicion of the towers' review, which was true, and which [723](723-padding-took-a-towers-memory.md) made cheaper. Fixed.

**Showed.** With a chain that answers four requests a block, 96 sham claims in a flood at 10 kept a penalty from being offered at all. A true claim was offered once, and lost.

**Cause.** Every claim went before any penalty, and all were due again at each block. Among claims, the one that had waited longest went first, though its window was long past.

**Fix.** A round with claims also takes 32 penalties. Claims that are new, or in their last 8 blocks, go before other claims.
A survey that fails now puts its large remedies away too; that has no test.

**Tests.** `claims_that_take_every_round…`, `claims_with_no_deadline_near…`.

**Costs.** Those penalties may borrow a coin before a later round's claims.

**Left.** Shams that are published with a true claim still share its rounds.
