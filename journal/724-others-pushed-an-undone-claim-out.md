# Others' transactions made a tower forget a claim that a reorg could undo

Bug: K32, the towers' part

A tower remembered 16 MiB of transactions that show a secret, and forgot the oldest. Now those go to its store, and memory keeps only their
names. They are offered again a batch at a time. The rows are scratch: a start deletes them.

Forgetting the largest first was dropped on paper. A cheat would send transactions of the claim's size, and a mass breach would push out every large claim.

**Test.** `anothers_large_transactions_do_not_push_a_claim_out`.

**Costs.** Up to 13 GB of disk outside the quotas, for 100 blocks, at 260,000 in fees a MiB. A tower whose disk is low still forgets, and so does one that restarts.
