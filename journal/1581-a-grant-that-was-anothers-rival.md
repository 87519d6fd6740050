# One grant of the faucet was taken for another's rival

Found while tracing [1580](1580-a-letter-that-outlived-its-payment.md), in the tester's logs and chain.

At a reorg of 85 blocks the relays gave up 116 fundings at once, paid amends, and published the channels of 60 splices. Nothing had a rival, and the next block brought the fundings back.

**Cause.** Every grant has the null input. A relay's undone grant so shared an input with an earlier one that was still final, and became void with all that descended from it.
It takes two grants within 100 blocks, and a reorg of only the later.

**Fix.** A grant has no rival. Like any transaction, it is still void once 100 blocks with room have left it out.

**Test.** `an_earlier_grant_of_the_faucet_is_no_rival`, in which the relay closed both channels before. A wrong guess: that the new branch's blocks counted as misses.

**The gain of one user.** It left with 536,176 over its due. Its relay published the revoked channel of a splice that it had given up, and the penalty paid the user 537,463.
It had also spent 3,058 through splices that this made void, and paid 4,345 in chain fees. That is the relay's documented loss after a void splice, but only this bug made the splice void.
