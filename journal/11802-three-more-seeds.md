# More seeds: a payment to oneself, late signatures, a false alarm, and one hash twice

**Found by** the simulator, in a run of fresh seeds.

## 100123390: a restored wallet lacked a payment that it had made to itself

The lost phone had claimed its own payment, and no page said so. After the restore, the outcome came before the backup. A channel keeps one set of the hashes whose ends have been shown, for holds and claims alike.
So the payer's end hid the claim in the backup. The money was right, and the history lacked a line.

A wallet knows its own payment by the refund hash in the letter, and now leaves such a claim to the history, which has a line for each direction.
A first version looked for the hash among the backup's sent payments. The test showed that the relay can have forgotten those by then.

Test: `a_wallet_that_has_paid_itself_gets_both_lines_back_though_the_outcome_comes_before_the_backup`.

## 100122426: a relay signed a lock open after the refund (R2)

The relay had stored a backed state, and died before it sent its step. It returned after the expiry, refunded the payer, and published. It then answered the payee's `AskLetter` with its signatures, which a modified app could have used to take the lock.

A relay now gives them only before the lock's timeout. An honest wallet begins no claim later than that.
A backup still has them. A relay that is out across an expiry loses such a lock to a cheat in any case if its step has left.

Test: `a_relay_that_was_out_until_the_refund_gives_no_signature_that_opens_the_lock`.

## 100120502: the check of R15 was wrong

A tower that had been cut off got two uploads in one batch, after a breach: the claim record of a state, and then that state's penalty record. It answered the first with `Taken`, and the second replaced the record before the answer left.
The penalty takes the lock with all the rest, so nobody was at risk. The check now accepts the penalty record of that very state on that tower's disk, and nothing else.

## `--cheat relay` 7114043: one hash was received twice

A relay had paid the phone with a letter of its own. It then published a lock of 1 for a second letter with that hash, which the phone had not opened. A restore took that from the backup as a claim, as a history tells lines apart by amount too.
The phone got both sums, so nobody lost money, but two lines had one reference.

A restored wallet now leaves out a claim that has no receipt, if its history has received another letter with that hash. The simulator's store now answers that question as a phone's file does.

Test: `a_backup_brings_no_second_letter_with_the_hash_of_a_received_payment`.
