# A refund that a backup listed with another channel

Bug: new, found by the relay that signs (760)

A payer had shown a refund in doubt, which stays open until its relay has the token. A backup then listed it with another channel, and the wallet broke its
invariant that a refund's money is safe.

**Cause.** A payment that moves to another channel loses its proofs, so that the chain is read again. But the chain is read only for undecided payments.

**Fix.** A refund that has been shown keeps its proofs.

**Test.** `a_refund_that_was_shown_is_not_held_back_again_by_a_backup`.

**Cost.** None.
