# A payment that can never fit

Bug: commands 7

A payment over the payee's relay's `max_room` was saved, and locked its money until its cutoff. Every `sync` of the payee waited and failed.
A top-up is capped, and the letter was kept all the same.

The payee's relay now refuses the notice if the amount is over both `max_room` and the room that the channel has, so the payer is refunded at once.
It is still saved first, as the payer's relay does not know that setting. Funds are not counted: strangers could then have others' payments refunded (K13).

Test: `a_payment_that_can_never_fit_is_refunded_at_once`.

Left: a letter over `max_room` that fitted when it came, and whose room is then used by another, waits until its cutoff. It hides no other.
