# Two withdrawals that were not made

Two of 100,000 seeds failed over a withdrawal. In both the chain shows that it was never paid, and no money was lost.

## Counted twice (seed 10079445)

The history read *cancelled* 14,567, *corrected* -15,267, *closed* +15,267. The first guess, that the withdrawal had been paid after all,
was wrong. It was ordered from a payment that was received but not yet settled, in a channel whose balance was 0. The wallet took it off
what is spendable, which includes such payments. It then took it off a closing channel's money too, since the open channel's balance did not
cover it. Both sums now count the unsettled payment.

## A warning that named the wrong cause (seed 10047060)

A reorg made a funding void, and the user ordered a withdrawal from the freed coin. Before it was signed, a second reorg brought the funding
back. The wallet rightly closed that channel and cancelled the order, but said that the chain lacked its coins, which sounds like a loss.

| Option | Result |
| --- | --- |
| Keep the order until the close pays out | Not built. An open order stops a new channel, so nothing could be received for a penalty window. |
| Cancel with no warning, or as a delay | Not built. The user must order it anew, and should hear so. |
| Say that the money is in a closing channel | Chosen. |

**A check was loosened, and put back.** `violation` counts every warning as a finding. For a while it allowed this one in a harsh run
in which a transaction was undone. Review showed that no seed could then catch a false one, so it is a finding again, and seed 10047060
fails on it. An excuse would first have to compare the withdrawal with the chain.
