# Payments that follow their payee

## Problem

In a run with a breach of 400 channels, 2,158 payments waited at the old relay for a day and were refunded. The audit and
the simulator said nothing, as both excused every later wait of a phone that had once closed. The payer's relay knew
that somebody in the payment's bucket had moved, but not who, and the notice opened only at the old relay.

## Options

Only the last was built. The figures are by count.

| option | why not |
| --- | --- |
| The old relay hands its mailbox over | It is the one party that cannot be relied on. |
| The payer seals the notice again | It sleeps, often for longer than the payee. |
| The phone tries every letter of its bucket | About 130 letters of 50 other phones for each mover, and 20,000 if a till shares the bucket. Anyone could grind a key into a bucket and read its amounts. |
| A second notice, sealed to a deputy relay | One more key agreement in every payment, and it fails if the deputy drains or the phone moves twice. |
| A key in the invoice whose secret the move reveals | It would hide the most, but printed invoices lack it. |
| **The notice's key, sealed under the payee's identity key** | Chosen: 48 bytes in an offer. A forwarding record names the identity, which opens the seal for just that phone's payments. |

The price is privacy. A payer's relay that holds an invoice can now confirm that a payment is for it, where the bucket gave
it one in 50. It also keeps each notice until the payment ends.

## Why it is safe

The payment's one record names one payee's relay, and changes that only while it is held and no lock for it stands (R1,
R2). So the old relay gets no lock afterwards, even with the release token. If it has a lock already, the payment stays
until that is gone. The old relay is told to drop the letter, but nothing rests on that.

Three things had to change with it. A payer's relay answered *delivered* to any claim from a relay that the record did not
name. A draining relay refused mail for a phone that had left, and mail for a retired relay was refunded: both now wait. And
a phone now sends its forwarding records with its signature on the new channel, so that losing it a block later cannot lose them.

## Result

`tallyfern-check script --seed 7101`, 56,000 payments: no payment was left at an old relay. The checker excused 22 waits for a
closed channel, and the stricter audit was clean. 25 payments still ran to their expiry. Each payee had vanished in
mid-claim and had its channel closed, so their locks stood on chain.

The stricter simulator found one more: a payment between two phones of one relay may be too large for any trunk. It is now
refunded when its payee moves.

A notice that the old relay *refuses* is still refunded at once. Holding it would keep payments to unknown phones and full
mailboxes locked for a day, to save the few that a lying relay refuses between its breach and the move.
