# A chosen id of twelve digits

**Found by** earlier reviews, as K73, and by a test of the limits for the reading.

**How it showed.** An order with no id was refused as a repeat of an equal one with a chosen id of twelve digits, if that was a withdrawal or was restored. And after 3,000 payments with ids, one with none read 4.9 MB.

**Cause.** 0.6.2 drew ids of twelve digits, so only its lines' terms tell an equal order. A withdrawal and a restored payment do not show which release made them. Each order with no id looked for such lines by reading the table from a mark that other lines did not advance.

**Fix.** Before its first order with such an id, a wallet adds to its past ids a digest of each line that may be drawn, and one id that says that this list is whole. They reach the diary, an estate and a backup as all past ids do. From then on a line is compared only if its digest is there, and an order that has no digest reads no line. The one look goes through the indexes of ids. A wallet in doubt makes no list, as it may lack lines.

A line with a chosen id from 0.7.0 to 0.9.0 can still count as drawn. Nothing tells the two apart, and the wallet then pays nothing and says so.

**Not taken.** A date in the label would have made a label differ across the upgrade, under one key and nonce. A digest for each chosen id would rewrite the past ids at every such order.

**Tests.** `drawn_ids.rs`, and `a_withdrawal_with_a_chosen_id_of_twelve_digits_is_no_equal_of_one_with_none`. That replaces `an_equal_of_a_withdrawal_with_a_chosen_id_of_twelve_digits_is_only_refused`, which asserted the bug. `a_withdrawal_is_compared_only_if_it_is_older…` keeps what it showed of a drawn withdrawal.
