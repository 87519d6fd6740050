# Room near the cutoff

A full relay saves a payment against its payee's room (entry 11701). If she is restored just before the cutoff, that room is locked and the payment is refunded. This was an attempt to end that.

## Measured

In the simulator, with a penalty window of 100 blocks, a payment of 3,000,000 and a relay that stays full:

| Blocks from the restore to the cutoff | Saved against her room | Saved against coins, which a top-up has then given her |
| --- | --- | --- |
| 20, 60, 100, 104 | Refunded | Refunded |
| 108, 112, 140 | Paid after 105 | Paid after 105 |

So rejecting payments against room would not end the loss. It would only bring back the six rejections of entry 11701. With the usual window and expiry, the loss takes a restore in the last hour of a day, at a relay that has nothing free in all that hour.

| Option | Why not |
| --- | --- |
| Keep coins beside all room, a top-up's too | Each payment would need twice its amount until it is claimed |
| Lend her the coins of payments that have more time | Anybody could then hold others' payments up for an hour by a restore, and a relay whose money is all in room has none to lend |
| A later expiry for such payments | The payer's refund would be late |
| She signs the relay's side free at once | A restored phone cannot know that the published state is the latest, and it needs a new kind of channel |

The case stays in the known issues. The relay no longer causes it by a close of its own (entry 12102).

## Three seeds that waited over 30 s

- **720001287, tight.** A payer's offers waited a second for a recall. That made its relay short, so it took the payer's room back, and the splice dropped the offers. It did so five times in a row. A take-back now waits for them. Test: `a_take_back_does_not_interrupt_an_offer_that_waits_for_credit`.
- **720000007, tight.** The payment was saved 19 s after the faults ended, and paid 12 s later, behind a top-up and two new trunks. The first wait was not traced.
- **110111561.** The payee's channel had closed over a claim, and she released one letter only once that close had ended. It seems to have waited for an earlier payment to the same order, which was pending in the close. Not mended.
