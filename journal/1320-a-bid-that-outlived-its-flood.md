# A bid that outlived its flood

Bug: open, a cost of [406](406-a-payees-first-bid.md), found by the relay that signs, seed 98202463. 0.6.0 fails it with the same transactions.

**How it showed.** A relay published a lock of one payment of 40,000, and flooded five blocks at 120 times the usual fee. The payee had no record at the towers, and paid 28,192 for its success's child.
The claim took 8 s to reach the chain. It confirmed in an empty block, four after the flood and about 50 before the lock's timeout.

**Cause.** A payee that is alone bids the going rate at once, from the lock if the budget is short, as its first bid may be its last. The fee is the miner's.
With no delay it pays just as much, within the flood, and the judge allows that. It allows a flood's rate for only three more blocks, and so reports this seed.

**Not fixed.** The payee cannot know when a flood ends, or that it will be awake then. A lower bid shows the preimage in a claim that may lose, and to wait can lose the whole lock. Neither was tried. The judge is unchanged.

**Tests.** `does_not_pay_for_a_flood_that_is_over`, expected to fail, and `ends_before_a_lone_claim_is_priced`.

**Seed 98200419** of the same run is [1182](1182-a-payee-pays-for-padding.md): 40 payments of 1 beside two honest ones, a flood at 45, and a child of 55,392, also in 0.6.0.
There a tower had already raised that success with its own child, and both were mined.

**Seed 98205944** is the second case of [762](762-what-the-lost-phone-had-shown.md), by another way, and 0.6.0 shows the same. A payment was *received*, and the phone was restored. The relay published the revoked state
with that lock, timed it out, and was punished. After a third restore its backup brought the payment back as *pending*, and it *lapsed*. The payee has the whole channel. That way has no script of its own.
