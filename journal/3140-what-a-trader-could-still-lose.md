# What a trader could still lose

Each section began as an expected failure.

## A trader who moves or leaves

A ticket is sure only at the relay that has pinned its letter. So a wallet now asks for no friendly close, for a drain or for `leave`, while it has accepted something that it has neither claimed nor missed.
Open notes count too. A cheat can therefore delay a `leave` until their cutoff, but not a `close` or a withdrawal.

That rule did not pass `a_ticket_too_large_for_a_trunk_holds_for_a_trader_who_moves`, as a relay that is retired by force closes the channel itself. No trunk can carry such a payment, so the fault was the promise.
A relay now gives no ticket for more than it could send to any relay, as it backs no such note. With the default `trunk_balance` that is 5,000,000,000.
`a_neighbours_payment_gets_a_ticket_only_if_it_could_follow_a_trader_who_moves` replaces the test.

A buyer with a modified app can still block a ticket's hash at the next relay, but only if a close that is not friendly moves the trader. Keying mail and trunk locks by origin and hash would end that, and was not tried.

## An order in bound notes

A bound note's notice is fixed before its sale, so it could name no order, and only the trader's phone submitted such a sale.

| option | result |
| --- | --- |
| The buyer submits it with no words | Tried in 2840: an order was paid twice |
| The buyer submits it just before the cutoff | Not built. The trader waits for days, and the order stays unpaid |
| The words follow the notice as a *rider*, sealed under the note's secret and outside the address's digest | Built |

Nothing signs a rider, so none may make a note fail. A notice with a false, long or missing one opens as before, and only a bound note's notice takes one.

That left one attack. The buyer submits a rider that names a paid order, has the note declined and refunded, and then shows a code with other words to the trader, who has no coverage and accepts it as sure.
So a letter whose order is only in its rider is dropped without telling the payer's relay. The note stays held until its cutoff, and her own assignment brings the letter again.
An honest second buyer waits for that cutoff, as he did before. `a_bound_note_that_was_declined_for_a_paid_order_still_pays_for_another_sale` guards it.

## An order and a close

A close opens all of a state's claim locks or none. To open none would keep every other payment of the batch waiting for its timeout, so the second payment has to give way earlier.
The wallet stores the order of each letter that it lets through, until it has claimed it. Storing it only with the lock would be too late, as a later session can sign a draft before it is shown the letter.
While a signed lock for that letter can still be opened, the order's other payments wait, and their tickets are refused. A restored wallet has no such record.
The test had also counted the payment that the simulator makes at the end of every run, so no wallet could have passed it. It now counts only those for the order.

## The missed ticket that a crash swallowed

The wallet was right, and the simulator wrong. A wallet's file keeps a turn's events in the turn's own transaction, but a simulated phone that crashed after its write dropped them. It now shows them.
That let the check of orders become strict: a decline must follow the rival's `Received`, where the same block used to do. A rival that is only pending no longer excuses a wait.

1,000 runs with orders and 1,500 others then passed. Of 500 with notes, seed 500000077498 failed: a trader whose channel closed as she left had nobody to give her the height. Such a wallet now reads the chain.

## Three limits that stay

- **The trader's relay with the buyer's secret.** Only a lock that the buyer cannot open would stop it taking the trunk lock. Hashes of her choosing need her online at each refill, and locks on points would replace every script.
  Neither helps her: that relay can instead withhold the letter until its cutoff, and share the refund with the buyer.
- **An order whose first payment a restore has lost.** With long margins, seeds 410000128 and 410000678 of e390e444 paid orders twice. In the first, the towers were out from the claim until after the phone was lost, so nothing recorded it.
  In the second the diary ended with the claim pending, which then seems to have ended as *elsewhere*. To decline on that could leave an order unpaid. The check excuses neither.
  Those two seeds now take other courses, and pass. Seed 322000304 still fails: its payee was restored a second after it received the first payment. It was traced no further.
- **A lost phone's purse.** Its notes go on chain because the restore closes the channel while they are held. The restored phone cannot know which of them it had spent, so handing them back first would take sales from traders
  (`an_old_file_that_is_restored_hands_back_no_note_that_was_spent_since`). Putting the close off until their cutoff would keep the whole balance from its owner for up to three days. A larger `--step` makes fewer notes.

## Speed

Two wallets with 100,000 real payments each, in memory, with a release build on eight cores of a busy machine. Each command is a whole process, and ran seven times.

| command | median ms | slowest ms |
| --- | --- | --- |
| `accepted`, `order`, `purse`, `till --cap`, `name`, `pay --quote` | 15 to 16 | 23 |
| `accept` of a ticket or of notes, `cancel`, `pay --offline`, `refund --offline` | 17 to 18 | 24 |
| `invoice --order --qr`; `ticket --png`; `pay --from-purse --png` | 19; 26; 32 | 20; 28; 34 |
| `statement` of a day with no lines on or after it | 16 | 18 |
| `statement` of an empty day before all the lines | 509 | 575 |
| `statement --csv` of all the lines | 868 | 1,001 |
| `backup`, which writes 17 MB | 209 | 223 |

The target is 50 ms, a whole statement aside, so a backup and an old day's statement miss it. A backup used to open every unacknowledged event only to drop it, and to encode its rows byte by byte.
Its 956 ms in 2802 was with the development build, so the gain from those two changes alone is not known. It still copies its bytes several times.
