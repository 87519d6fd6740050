# A withdrawal that was paid twice

Bug: the rest of K19, after [847](847-a-withdrawal-in-doubt.md). Fixed.

A deep reorg replaced the funding under a signed withdrawal's coin, and the wallet went back to planning it. A second reorg brought the first one back. The wallet did not know it, and paid another from its change.
The known issues had this as only a wrong *cancelled*.

A signed withdrawal that loses a coin for good now always ends as *elsewhere*, whether or not a rival has taken the coin's place.

By reading, the other listed case, a close that a restored wallet had not seen final, cannot be signed: the wallet waits until it has the close's transaction.

Test: `a_withdrawal_whose_coins_are_replaced_and_return…`.

Cost: after such a reorg the user must look at the address, and order anew.

Left: a withdrawal whose splice loses to a final commitment is *cancelled*, and a deep reorg can confirm the splice: `a_withdrawal_whose_splice_wins_after_all…`. That undoes the close, and any withdrawal from its coins.
Showing each such as *elsewhere* would put every overtaken withdrawal in doubt.
