# Withdrawals that a restored copy cancels

Bug: the simulator, with seeds 100009152, 100055401 and 100063257. They fail on 0.6.1 too. Open.

In each, a second handset is restored, counts a close's coin, takes an order to withdraw, and cancels it: "nothing was withdrawn, as the chain
lacks the wallet's coins". No money is lost and nothing is paid: the order was never signed, no transaction has its amount, and no other check fails.

**A needless cancellation (100055401, 100063257).** The first handset has just put the coin into a new channel. The copy counts the coin until
it sees that spend final, and its restore has the relay close that channel. `drop_payout` then finds no coin, and does not wait for the close,
which pays all of it back a block later. The cause that it shows is misleading. In the scripted scene, an order that is given anew is paid once.
There the copy also opens an empty channel before the close pays, and so pays 700 to take the payout in. The seeds pay no such fee.

Test: `a_restored_copys_withdrawal_waits_for_the_close` is expected to fail. `a_restored_copys_withdrawal_is_cancelled_or_paid` passes, and holds the money.

**A right cancellation (100009152).** The wallet had left, and all its money was at the user's address. A reorg of 59 blocks showed the restore an old
coin as unspent, until the funding and the close confirmed again. The check is wrong here: `weigh_warning` allows for coins that another copy
has spent, but looks the handset's number up where only phones' numbers are (632). The same scene passes on a first handset.

Test: `a_second_handset_may_cancel_a_withdrawal` is expected to fail.

No fix was tried. Looking up the phone's number would probably pass all three seeds, and so hide the first cause, as the check counts no money in a closing channel.
