# Orders that are paid once

## The problem

One request could be paid three times, once with its memo replaced. The daemon's orders were a tag in the memo, with a second set of books in its own file, and stopped nothing.

## Where an order lives

| option | why not |
| --- | --- |
| Fields in the URI, with a signature of their own | 64 more bytes in the code, and every way to pay would have to pass the fields on |
| Only the order's name in the payment, and its terms in the payee's file | A restore loses the terms. A stranger could pay 1 "in full" |
| **The terms in the invoice's signed trailer, copied into the note with an 8-byte MAC of the payee's** | Chosen. The history alone gives every paid order back |

A plain payment's note grows by 5 bytes, for the time of sale. An empty slip is left out, as a payment that 0.6.2 queued may be offered again under the same nonce.

## Two payments for one order

A relay locks all that waits in one batch, with no release. So it was not enough to release only one letter: a letter that waits is also unfair in a draft, and the phone refuses that draft.

- The second letter waits while the first is under way, and is declined only once the order is received in full or has a ticket. To decline it for a pending claim would leave the order unpaid if that claim lapsed.
- If the first payer's relay is down, the second would wait until its cutoff. A release lasts as long as its session, so after 6 s and two round trips the phone dials again and gives the next letter its turn.
  To release both and cancel at the reveal would cancel every other payment in that batch too.
- The first rule let a larger or a locked letter displace one that was released. The relay then locked that one again in every batch, and the phone cancelled each batch: 6 of 161 random runs with orders missed the 30 s.
  Now a released letter goes first, and parts go together only if all are needed.
- Parts add up, though no wallet of ours sends one. A part under a twentieth is a plain payment, which bounds the lookup.
- `Decline` told nobody, and the payer waited a day for its money. `DeclinePaid` is passed on from a replicated record, and ends the payment as `Declined`. It carries no proof: a relay that lies only refunds early, which it could do before.

*Late* goes by the payee's clock, as the time of sale is the payer's claim.

## Tests

The daemon's three unit tests of its tags went with the tags. `sales::report::tests` and `flows/orders.rs` guard the same. Its day no longer pays an order in two parts, as the command line now refuses that.
