# Keeping an outcome until it is shown

## Problem

Cause B of [072](072-checked-runs.md). The relay dropped a refund when the phone signed the hold away. The phone shows
it a round trip later, once towers can punish the state with the hold. A phone lost in between had the money and never
said so. The simulator had not reported it, because it excused any open payment of a lost phone.

Reading for the same mistake found four more. A phone acknowledged an outcome in a closing channel, and a verdict of
*delivered*, on hearing them and not on showing them. A closed channel left the backup after 100 blocks, whatever news
it had. And claimed money whose lock was gone was listed only under an open channel.

## What a restored wallet can believe

Keeping the record is easy. The trouble is that a label proves only that a payment was once offered
([005](005-backup-from-the-relays-records.md)). A relay could list a delivered payment as refunded, and the payer would
pay again, or hand out the token.

| option | why not, or why |
| --- | --- |
| Take the relay's word, with no token | A false *refunded* is still a wrong answer. |
| The relay keeps the signed state before the return | A whole state for each refund, and it does not say whether the hold was returned or settled. |
| A receipt once the update is complete | The relay completes it first, which is the very gap. |
| A receipt tied to the payment alone | A relay could take the receipt, publish the state before, and show the receipt under a later channel. |
| **A receipt tied to channel, payment and state, sent with the signature** | Chosen. A splice needs its own, so the phone gives them again with its signature on one. |

None of the others was built. A refund costs 75 bytes more (42 for the receipt and 33 for the acknowledgement, by count),
and a delivered payment nothing. Nobody waits for either.

The same receipt solved seeds 24553 and 82220. The lost phone had cancelled a claim, the relay's proposal stood, and the
restored wallet had to assume that it had revealed. That ended in a close. A receipt for a refusal is safe only if the
phone never reveals afterwards, so the refusal is now stored.

## Who may acknowledge

A wallet keeps only open payments in memory, so it acknowledges news of any payment that it does not know. An old copy
then uses up the newest one's news. My first rule was at the relay alone: only a session that names the open channel
counts. It failed in 1 of 10,000 seeds, where no channel was open. The greeting now gives such a phone the last secret of
each closing channel, by which it can tell for itself. A copy from just before a reveal has the newest state and
still lacks the payment. It refuses the settlement, and says to restore. Marking it out of date was rejected, since a relay
and a payer could forge that evidence and so stop a wallet from closing.

Two copies can still both wait for one outcome. The second is told that it is forgotten, and shows *elsewhere*.

## Asking every relay

[069](069-reviewing-splices-and-backups.md) stopped a restore at the first open channel, for speed. That stranded closes
that no forwarding record named (3397), and second channels (3328, 28931). Asking all in turn would add two round trips
for each of 40 relays, and one dead relay would block the restore. So the rest are asked on links of their own, after the
splice. It must be after: a second channel is closed, and a liar could otherwise offer an ended channel first and have
the real one closed.

## What the stricter checks found

With the excuses gone, 4 of the first 2,000 seeds failed, on faults that were older than this change. A hold that was
never saved was shown as saved, by an old copy or in a closing channel's greeting. And a restore whose channel ended in
mid-search marked the wrong relay as asked, and stranded 8,904 of a phone's money (seed 889 at 152fc5e).

The seven `unexpected close` seeds of [047](047-what-the-seeds-found.md) were the check's fault. It looked for the
claim lock in the newest copy's state, where a restored wallet had since seen it settled.
