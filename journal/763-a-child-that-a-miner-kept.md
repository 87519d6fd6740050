# A child that a miner kept

Bug: new in [702](702-a-child-for-a-claim-that-may-be-out.md), never released. Found by the relay that signs (760).

A relay flooded the chain for a few blocks, while a payee had a published lock that it was not yet claiming: it had just been restored, or its answer from the chain was old.
The payee offered a child for a success that might be out, and the chain refused it. After the flood the payee made that very success, and a miner mined the child.
At 120 times the usual fee, all of a payment of 40,000 went to the miner, and it was shown as *received*.

**Cause.** 702 took a refused child for harmless. But a success's txid is fixed, so the child stays valid for it.

**Fix.** Such a child is offered only once it is too late to begin the claim, whatever the fee and however fresh the answer. Until then the phone waits, and claims by itself.

**Test.** `a_payee_that_has_yet_to_claim_signs_no_child_for_a_miner_to_keep`.

**Cost.** A claim whose answer was lost is not raised while only its fee stops the phone from sending it again. Its lock could not have paid that fee.

**Left.** In those last blocks a miner can keep a child for a success that a tower makes after the flood. It costs the payee what it had bid in the flood.
