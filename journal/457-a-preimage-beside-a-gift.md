# A preimage beside a gift

Bug: relay-2 3

A payee showed a preimage for one block, in a transaction that paid its relay 1. The relay remembered the preimages of every undone
transaction that touched its purse, took the claim for paid upstream, and never timed it out. The payer was refunded and the payee claimed.

An undone preimage now counts only if its transaction was final. For a claim lock it must also have been in a child of that channel's
commitment. The index is now by transaction: before, forgetting one of two that showed a preimage forgot it for both.

Test: `a_preimage_beside_a_gift_of_one_unit_does_not_keep_a_relay_from_timing_a_claim_out`. It costs nothing.
