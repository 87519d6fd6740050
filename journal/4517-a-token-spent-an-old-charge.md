# After a restore, a token spent 900 times its daily limit

An independent test of the connectors found CONN-6. The office keeps the voucher of a payment that a restore has lost. Whoever put that key again had its sum taken off, whichever token had paid it and however long ago.
Now an order that the wallet lacks is always charged in full. If the same token was charged for it before, that charge is taken off its own hour. Payments, batches, withdrawals, refunds and notes share this.
It costs one more record for each order of a token with a limit. Test: `an_order_that_was_lost_counts_once_and_for_the_token_and_day_that_pay_it`.
