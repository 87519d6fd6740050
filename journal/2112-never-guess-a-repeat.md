# Never guess a repeat

**Problem.** An order with no id was a repeat until its success had been reported. No process can both note that and exit, so a kill or a power cut made the wallet
pay twice or pay nothing ([1020](1020-a-report-in-two-writes.md), [1028](1028-a-report-and-a-power-cut.md), [1504](1504-a-report-that-no-backup-has.md)).
Closes had five more rules for what the user must have seen.

**Rule.** An order that equals one that has not failed finishes that one, and exits with 3. Only an id, or a channel's number, makes it new.

| option | result |
| --- | --- |
| Always demand an id | As safe, but it burdens every payment. Apps do it, now for `withdraw` too. |
| A table of digests that is never pruned | It grows with the history, needs a second index, and is lost with the phone. |
| **An id that follows from the words and the terms** | No table. Whatever brings an order back brings its protection, as a relay's backup does for a held payment. |

Each attempt at the same terms has its own id. The wallet takes the first that is free or has not failed. The old table stays for closes, for the faucet, whose
coins have no id in the history, and for what earlier releases had not reported.

A repeated `close` exits with 3 only if a newer channel is open. Otherwise it can mean only one thing. The bindings' faucet still gives a new coin once a call
has returned: that is test money.

**Gone.** `Report`, the writes to lock files, the bare `_exit`, `mark_reported`, `mark_acknowledged`, `follows_past_close` and `close --next`.

| tests that went with them | what guards the promise now |
| --- | --- |
| The five of a report's writes, such as `the_loss_of_its_last_write_alone` and `a_backup_of_the_file_alone`; `a_renamed_wallet_does_not_take` | `an_equal_order_is_known_after_a_rename`, and the probes' kills at each sync and at the exit |
| `is_made_once_until_its_success`, `with_no_id_is_new_only_after` | `an_equal_withdrawal_finishes_the_first`, `an_equal_payment_or_deposit_is_new_only` |
| Eight of when a close is a repeat | `a_second_close_names_its_channel`, `a_close_that_ran_out_of_time` |

**The promise check** lost its excuse for a kill before the exit. It now repeats orders that have succeeded, and counts an exit with 3 that follows no earlier command.
On seed 2111, the parts *wallets*, *probes* and *requests* held P14 in 3,984 checks and P15 in 1,207, with 805 commands killed.
