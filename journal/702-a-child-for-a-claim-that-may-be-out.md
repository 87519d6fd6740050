# A claim whose answer was lost, however late

Bug: what [624](624-a-claim-whose-answer-was-lost.md) left

With little time left, a payee could not tell whether to raise its claim or to keep silent.

**Fix.** A success now has a fixed txid, which no preimage is part of. So the phone offers a child on each success's payout, alone. If the claim is out, that raises it.
If not, the chain refuses the child, and has learned nothing.

**Test.** `a_claim_whose_answer_was_lost_is_raised_however_late`.

**Cost.** The child is paid from the lock, even where the full success would have done.

**Left.** In the phone's own commitment no payout can pay for a child.
