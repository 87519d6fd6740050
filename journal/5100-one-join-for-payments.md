# One join for a restore's payments

A restore hears of a payment from the diary, a relay's backup, the chain, the file itself and a backup of the history. These were merged in six places, and the result depended on their order.

Now each source gives records, and `Payment::join` takes the one that has come furthest, with the fullest terms. The order is: stranded, elsewhere, offered, rejected, cancelled, saved or pending, refunded or lapsed, delivered or received.
`Wallet::join_history` looks each record up in the history by its hash, so a line keeps its number. An event comes only if the line's status changes, or the line is new and open.

- **An order that a file had only queued is *stranded*** when the file is restored or superseded. It holds no money, and no step of a channel sees it. Keeping it among the open payments was considered first: the balance and the close's line would both have counted it.
  It is *rejected* once the restore has proved that it found everything, and *elsewhere* if that proof fails.
- ***Elsewhere* waits for silent towers** for a day after the restore. The design counted from the payment's expiry, but a queued order has none, and a restore can come long after one. A later page still corrects the line.
- **A claim that lapsed unpaid** can be made again, and then has a line of its own.
- **The price** is one indexed lookup for each line of the diary, and one more SQL statement for each stored payment that the wallet sends. Neither was timed.

This removed `store/reconciling.rs`, `recall_sent`, `recall_claimed`, `recall_sale`, `tell_late`, and the reading's lists of known places.

Tests: `a_payments_records_join_to_one_line` and `any_restores_leave_the_payments_of_a_twin`. Both take `SEEDS=a..b`.
`a_refund_that_waits_for_a_backup_ends` had its towers cut off, and so required the early *elsewhere*. It now has an erased diary, and two new tests have the silent towers.
