# Backups after a close

## The problem

14 seeds of one sweep broke promise 1. No money was lost: in each, no copy of a wallet ever showed how a payment had ended. A restored
wallet had not taken the payment from its backup, and then told the relay that the news was shown.

| cause | seeds |
| --- | --- |
| The file had followed the channel's close to its end, and so skipped its backup. It had never known the payment, or had left it to the phone that superseded it | 10 |
| The claim was in a state that the phone published, and its relay never heard it sign. Only the signed state's letters were taken | 2 |
| The file was restored in mid-splice, and compared the old channel's state numbers with the new one's | 2 |

## Options for the first

A backup was skipped because it can list payments that the file has ended, and the wallet's logic keeps no finished payment.

| option | why not, or why |
| --- | --- |
| Acknowledge no news of an unknown payment | It is still never shown, and the relay keeps it for 60 days. |
| A superseded wallet keeps its payments open | It would never be settled, and it does not help a file that never knew the payment. |
| Each ended channel keeps the hashes that it has shown | Chosen. It costs nothing in an open channel. What ended as *elsewhere* is left out, so a restore tries it again. |

## The state that the relay never heard signed

A test for the second cause found a worse case. A phone that is lost before it claims has no second-stage signatures for that state, so
the payment timed out. And the next 1,200 seeds met the documented limit that a refund in such a state is shown as *elsewhere*.

Comparing the two states' balances proves a refund only if little else changed. The backup now has the relay's changes and the
signatures that it had sent already. They count once the chain has that commitment, and the limit is gone.

## What failed

Taking letters for any state of a backup opened a theft, found before it landed. A relay could publish a shaved lock, and list a fair one
under the same state number. The wallet now goes by the commitment's txid, and checks the amount again when it reveals.

## Three from the next sweep

| finding | cause | change |
| --- | --- | --- |
| A payment stayed queued for good | A reorg let a splice outrun a close while the phone slept. The new channel inherited *closing*, and its relay had it open. Each waited for the other | A wallet that has stopped signing publishes when its relay calls the channel open |
| A wallet spliced without end, at its relay's cost | A withdrawal was ordered against a coin that another phone had spent, and went on to a channel that could not pay it | The wallet drops it, and says so |
| A payee stayed pending | Its payer was restored, and could not prove a refund in doubt out of a void channel, so it gave no token | None to the product: a token without proof would let a relay rob the payer. The documented limit and its check, which had only penalties, now have void channels too |
