# A deposit that went and came back

11 of 100,000 seeds had a history that read *deposited*, *reversed*, *corrected* for one deposit. The first guess was a regression in the
latest changes to reorgs. It was wrong: each seed had a reorg of one block just after a deposit, and `history` had only just stopped
excusing those.

The wallet saw the coin missing, and rightly stopped counting it. The next block held both the deposit and the splice that took it in, so
the wallet never saw the coin unspent again. The money was missing from the balance until the splice was final, and then came from nowhere.

| Option | Result |
| --- | --- |
| Excuse the correction in the check | Tried, and taken back. The balance is wrong for a block, and two lines are false. |
| Keep the reorg's line open while a splice is signed | Not built. It mends the lines and not the balance. |
| Count a coin that comes back spent, until that spend is followed | Chosen. Every other coin is counted so. A spend that the wallet has booked already is left out. |

A reversal that comes back to nothing now leaves no line. Before, it stayed with an amount of 0.

## A withdrawal from such a coin

Reading that code showed a second fault, which no seed had found. A wallet with no channel dropped a signed withdrawal as soon as its
deposit went missing, and called it *cancelled*. The transaction was still valid once the deposit was back, so ordering it anew could pay
twice. The wallet now keeps it, and counts the coin, for 100 blocks. Waiting without end would let a sender who takes a deposit back lock the
wallet's other coins. A deposit that returns later than that can still let the dropped withdrawal confirm.
