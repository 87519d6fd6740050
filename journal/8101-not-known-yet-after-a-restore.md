# "Not known yet" after a restore

Several answers were given while a source that could change them was still open (L5, N3, N4 and N9).

| The answer | Now |
| --- | --- |
| An id is free, though the relay that gave the backup has yet to close | A doubt until the close is final. New orders wait about three blocks, in which the wallet usually has no channel anyway |
| An old file's balance, with its relay and its towers silent | The channel is left out, and the balance is `incomplete`. This ends the exception of [7205](7205-an-old-file-named-spent-money.md) |
| An order is `unpaid`, though a payment for it ended as `elsewhere` | `unknown`. The plan was to ask the function that declines payments, but that counts a claim which its trader's own breach may have undone, so `paid` could be false too |
| An order has room for a payment, with the diary unread (N3) | Its letters wait, as its tickets did already |
| `restore` has nothing to do on a writable file (N4) | It first asks the towers for a later volume |
| An id with no line may have paid (N9) | The diary's ids say which have failed |

**N3.** Reading the diary through the relay would need new messages, and would show the relay that pages are read. Waiting costs only a trader whose network reaches no tower: her buyers are refunded at the cutoff, and `sync` names the cause.

**N4.** The look is a reading that begins after the wallet's own volume, so it is stored, meets a quorum of every group, and downloads nothing if there is no such volume.
A payout that someone else has spent starts one too. A wallet with a channel does not take that spend itself for proof, as it spends payouts in its own splices.
A summons of the wallet's channel starts none: the relay answers it by closing, and the phone that takes that payout is then seen.

**N9.** Writing the failed lines whole would have kept them in every chapter for good. A second kind of id takes up to 11 bytes, needs no new entry, and also serves once a line is let go.
If another copy has sent an order that this one cancelled, the diary's line wins for as long as it is kept.

**A splice waits for ended claims.** A splice's page can overtake earlier ones, and a splice publishes no state. So a phone that was lost with a claim's last receipt and pages had no line for it.
Waiting for all pages would put up to 1,000 retold lines before a top-up, so it waits only for claims that have ended.

**Letters at the old relay.** The plan was that `sync` fails while such a letter waits. Any payer whose relay is down could then fail each sync for 30 days.
The old relay already says in a visit that it has letters. The wallet now tells its user, and keeps owing the visit, for up to 32 tries. Nothing more is stored.

**Tests.** `orders::restored`, `copies::unheard`, `blind_spots`, `an_old_file_names_no_spent_money_though_its_towers_are_down_too`, `a_claim_that_has_ended_with_no_proof_leaves_it_unknown`,
`a_payee_that_has_moved_hears_of_a_payment_that_waits`, `restore_takes_a_writable_file_back` and `is_new_only_if_the_diary_says_that_it_failed`.
