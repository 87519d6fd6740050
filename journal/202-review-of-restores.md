# What a penalty proves to a restored wallet

## The problem

A restored wallet took "the relay was punished" for "I have all that was in the backup's state". A penalty takes only what the relay
has left. The relay chooses the backup's state, and can have paid its whole balance out since. Scripted tests showed two thefts:

- The backup has a hold that was later settled. The wallet showed *refunded* and gave out the token, in 4 of the 6 cases with a breach.
- The backup has a claim lock that was later cancelled. The wallet claimed it on chain and showed *received*. The relay then had the
  preimage to take the payer's hold with, and lost only its empty side of the channel.

## Options

| for | option | result |
| --- | --- | --- |
| Holds | Show *refunded*, and keep the token | Rejected. The payer would pay again. |
| Holds | Ask towers whether the state is the last | Rejected. That is the question that one writer got rid of. |
| Holds | Need the receipt, or show *elsewhere* | Built. A restored victim of a breach no longer sees *refunded* for its holds. Three tests and the simulator's checks of outcomes and leftovers changed with it: a refund in doubt then gets no token, which 1 seed in 2,000 showed. |
| Claims | Never claim without a receipt | Rejected. An honest relay's lock stands until its timeout, so the payment would miss its cutoff. |
| Claims | Wait three blocks for a penalty | Failed. A flood of five blocks kept the towers' patient bid out, and the theft worked again. |
| Claims | Wait three blocks with room | Built. A phone sees a flood only while it is awake, so one that wakes in the very block in which a flood ends is still exposed. |

## Smaller faults, each shown by a test

| fault | cure |
| --- | --- |
| Any relay named an index near 2^30. The next restore refused the true index above it, or looked only below the highest, and missed a payout | The look covers each relay's index |
| A hold stayed open for ever when the relay got away with the uncovered state before it | It is refunded |
| After a clock that was ahead, two copies of a file counted on to the same generation, so the second closed nothing | A random step |
| `close --unchecked` on a copy forgot a splice that had confirmed unseen | It closes whichever channel the chain has |
| A backup listed every closed channel, each with every pending letter | 32 channels and 4 MiB, states first |

## Rules taken out

Of 22 changes that each take one rule out, no test noticed eight: the erased seed, the close of a funding that confirms later, the check
of either receipt's MAC, and the four limits of a 0.2.0 channel, which no simulator test had. The test of a forged receipt had passed
because the honest relay ended the forged payment first.

## Left

A receipt cannot be taken back, so a relay can show a restored wallet one for a payment that was handed back since. Only a splice ends that.
