# A ticket

A trader with no coverage could only look at the buyer's screen. A payment that showed as *saved* there could still be worthless: it might
expire a block later, be sealed wrongly on purpose, or be refunded when its channel was breached.

## Who signs, and when

| option | result |
| --- | --- |
| The payer's relay, with *saved* | Rejected. The payee's relay can still refuse the notice, and the buyer can cause that: it first uses the same hash from a second wallet there, or fills the mailbox |
| The payee's relay | Rejected. It sees neither the release hash nor the spare key, and it needs new messages between relays |
| The payer's relay, once the notice is taken | Landed first (ab9d720a), and not enough: see below |
| The payer's relay, once the payee's has also pinned the letter | Built |

The relay signs all that a payer could get wrong on purpose: the face, the release hash, the notice, the spare key and the bucket. The ticket does not
carry those. It carries the ephemeral secret and the note, sealed to the payee, who builds them again. All of it is under the seal, so a photograph shows only a public key.

## Which payments get one

Signing for every payment would cost a storm one signature each, for payees who never look. Asking only at `wallet ticket` fails the buyer who has lost
coverage. A flag in the request fails the printed invoice, which is the usual stall. So the payer's wallet decides: single payments from the command line
and the bindings ask, and batches, the HTTP interface and `Phone::pay` do not. The question leaves with the phone's signature on the hold, and the answer needs no
further frame from the phone, which a test holds it to. Counted from the encoding, the two take about 140 bytes. The relays spend a signature, two messages and two writes.
Any other payment costs each relay one byte in its record, and the payer's a lookup in an empty set.

## A breach or a void channel

Both refunded a held payment, as nothing was forwarded without a lock upstream. A promised payment now stays held. After a breach the penalty has paid the
relay. After a void funding the relay bears the loss, as it does for all that was spent in that channel. Payments with no promise keep the old rule, as nobody has given goods for them.

## Counting once across a restore

The diary cannot help: a phone that accepts with no coverage and is then lost has told nobody. So the promise has the height at which it was first given, and a
restored wallet refuses every ticket from before its restore. The restore is online, and collects those payments anyway. The relay stores that height, or the buyer
would simply ask again. A restored wallet does not know what the lost one had accepted, so it cannot report one of those as missed.

## The clock

Only the time since the last height from towers counts, so a steady error does no harm. A clock that has gone back since that sync or since the last
sale accepts nothing. Neither does one that a promise's height shows to have lost over six hours. A clock that stood still cannot be found out if the ticket is from before it stopped.

## The buyer knows the hash

With a modified app and wallets at two more relays, it could put a second letter with that hash into the mailboxes of the trader's relay, and keep
its addressee online until the cutoff. The true letter gave way while the trader slept, and never got its place back. `a_buyer_cannot_keep_a_ticket_unpaid_by_a_letter_with_its_hash` failed on that.

Letting every first letter keep its place would undo the defence against an old relay that squats on a hash. Taking turns fails once a lock rests on the false letter. A reservation, as for bound notes,
would outlive its letter by up to 30 days. So the payer's relay has the letter *pinned* before it signs, and a pinned letter gives way to none. A lying relay can pin a false letter too, but it could already block
a moved payee's hash with a hold, which is a known issue. That issue also covers a trader who changes relays between accepting and collecting. Keying mail and trunk locks by origin and hash would end both, and was not tried.

## What the simulator found

One run in three cancels payments and shows tickets again and again. Of the first 1,500 seeds, 17 failed the new check. In the two that were traced, the check was at fault, and all 17 pass since it was corrected. An idle phone had not asked
for the height after the drain's quick blocks, so the drain now wakes it once more. And an old handset with no coverage accepted what its restored twin had received, which no wallet can know, so the check now counts by handset.

Seed 339 failed promise 1 at ab9d720a. Its payer signed a delivered hold away, was lost in that update, and had its channel breached by the relay. That fits the known issue of a restore together with a breach, and the payee was paid. It was not scripted.
