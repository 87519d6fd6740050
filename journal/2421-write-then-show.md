# Write, then show

**Problem.** A payer showed *delivered* on its relay's word. The relay could drop that page, and have the restored wallet call the payment refunded.

**Rule.** A delivery is stored when it is heard, and shown once two towers have its page or its hold is gone. Only a standing hold can be refunded,
so the second case is safe, and it bounds the wait when an update follows. *Saved* and *received* wait for nothing new.

**What failed.** With no exception, a payer at 8 kbit/s showed 248 of 500 outcomes in 30 s, where it had shown all. Deliveries come in brief at 8 bytes each, and a page needs
the whole preimage. So on a slow link with work waiting it still shows first, and a relay can make a link slow. So it does when no tower answers, and in a restore
until the next channel is open. Holding back only the event was not tried, as the history would still have shown the outcome.

**Ids on a slow link.** Pages waited for the whole outbox, while the relay forgot the payments that it had delivered. They now stop waiting once a payment is delivered
that no page has begun.

## A vault with holds

The keys of the phone's own commitment were written only when it closed, which may be while no tower answers. They are now in every state with holds.
Those 97 bytes made a payer's first page 512 bytes long, which shows towers who pays and broke the limit of 2,700 bytes a payment. It is now two pages of 256.
In return, an update that only takes delivered holds away needs no page, if that wake has written one. A payment alone costs 2,622 bytes as before, and 337 in hundreds where it cost 395.
Without that condition an image of the phone from before the wake would have found no later page, and could have published a revoked state.

## Tests that changed

`last_page_was_dropped` had *delivered* shown with no page. It now asserts that it is not, waits until it is, and expects the hold to be left to the relay.
`leaves_out_stays_in_the_balance` needs a vault that the diary cannot open, so its last page is now dropped. Its old scene is `the_diary_opens_a_vault_with_a_hold`.

## A repayment whose pages were dropped

In one of 150 seeds with a cheating relay, a payee repaid 40,000, its pages were dropped, and it was lost. The restored wallet believed the diary's older word that the money was safe,
and showed *received*. A diary can be behind, like an old file, so its pending claims are now doubted in the same way until the close proves them.
