# A renamed wallet

A command noted its success in the `-lock` file alone. A wallet that was renamed without it took its next identical `pay` for a repeat.

The note now also goes to the lock of the wallet's mark, whose name is inside the file. The first is kept for a file that is restored, and so gets a new mark.

Cost: one more write, of microseconds, between the note and the exit.

Test: `a_renamed_wallet_does_not_take_a_new_order_for_a_repeat`.
