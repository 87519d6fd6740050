# Reviewing splices and backups

## The problem

Splices, friendly closes, moving and restoring had barely run, and the cheats' tests knew none of them.
I read the code asking, of each thing that a phone signs or believes, what the relay could have chosen.
Each suspicion became a test with a dishonest party, which fails without its fix.

## What it found

| Fault | Result without the fix | Fix |
| --- | --- | --- |
| Two attempts shared a funding txid | The ledger took a state 0 that could never be revoked | The funding ends in a hash of state 0 |
| A backup's nonce was tied to nothing | Towers vouched for state 0, and the wallet asked to splice it | The uploader key follows from the signing key |
| Any old label was restored | The wallet signed a paid hold again | A label names its channel and state |
| Any letter was restored | A payment that was never claimed was shown | The relay shows the preimage |
| Restored claim locks were not checked | The preimage went out for 50,000 of 200,000; a claim of 200,000 was cancelled | Unexplained locks are neither opened nor cancelled |
| A wish or a splice skipped the towers' check | An old backup was taken to a splice; an old copy published a revoked state | No exception |
| A friendly close beside a splice | The wallet had no channel, with its money in the new one | It signs only one of them |
| A splice was closed before it was final | The payer kept 699,300 where 499,099 was due | The holds follow at the close |
| Another relay could talk for ever, or offer an ended channel | No payment or restore in 60 s | 10 s for each; ask the others |
| A low last index; a trunk's host naming its guest's coins | A channel key was used twice; the guest signed | Both are checked |

## Choices

**The shared txid.** A fresh guest key for each attempt is free, but a trunk's keys follow from its first
coin, and a restored wallet takes its counter from the relay. A random sequence number is free too, but has
31 bits, which collide after about 50,000 attempts. The hash costs 43 virtual bytes in each funding.

**Holds that are only proposed.** Restoring just the holds of the signed state is simplest. But a proposal
stands until it completes, so a phone lost in mid-payment could then never finish it. A hold offered in
state n is added at n + 1 at the earliest and gone at n + 2, so a label is taken up to state n + 1.

**Which relay's channel to restore.** Asking all 40 and taking the highest index would slow every restore.
The wallet goes on only once the channel that it was given has ended.

## What went wrong in the tests

Of the 29 old tests that failed, none showed a fault in the product. Most counted the coins at a channel's
key, which a wallet now moves into its next channel. They count what the chain has paid that key, and
check that the wallet's report has the same sum. One waits a block longer, as a report now lists a
payout only once it is final. Four needed the simulator's checks to follow a reopened channel.
