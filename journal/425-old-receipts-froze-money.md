# Old receipts froze a restored wallet's money

Bug: wallet-2 6

A backup listed payments that were received and spent long ago, with their true receipts, and no verdict followed. Their sum was held back from the new channel.

A restored wallet repays nothing, so it now holds nothing back for a restored channel. Such a payment still shows as *pending* until its verdict or for 30 days,
though its money can be spent.

Test: `payments_that_were_received_and_spent_hold_nothing_back_after_a_restore`.
