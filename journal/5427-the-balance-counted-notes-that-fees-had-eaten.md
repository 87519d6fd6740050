# The balance counted notes that fees had eaten

An independent test of the wallet found it with W11. After a close, a note that is not worth its fee is never swept, so nothing ended it until the close was over.
The resolver now names such holds, and an unspent note among them ends once its relay has refunded it. A payment still waits, as its relay could show a delivery. Test: `after_a_close_the_balance_counts_no_notes_past_their_cutoff`.

**Undone.** An independent record of a load found that the close then listed those notes as money sent out, and no longer as its fee. That stayed in the statement for good, while the old error ends with the close.
