# A scan ahead of a close, and holds taken for a fee

Bugs: found by the tester of the clients

**A scan.** A wallet that was once restored scans its keys at each `deposit` and `leave`. It found a later close's payout before the close did. The history got *brought_forward* or *reversed*, and then *corrected*, and a `leave` that was cut short showed the money twice.
A scan now leaves out a close that the wallet has made itself and still follows, unless a reorg has undone it.

Test: `a_scan_does_not_take_a_later_closes_refund_for_the_restores`. Cost: a stranger's coin at that key is found only once the close has ended.

**A fee.** A restored old file followed a commitment whose state it lacked, and took the whole vault for won. So a hold that the relay took was listed as the close's fee. Of a split, only the phone's balance now counts.

Test: `a_restored_old_file_does_not_list_a_later_payment_as_a_fee`. It costs nothing.
