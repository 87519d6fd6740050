# An invoice named a relay that did not know the phone yet

Found by a tester of the operator's tools, on real processes, 3 times in 3.

A wake ended just as the phone left a drained relay. Its invoice then named the next relay, which refused every payment to it at once. The payers were refunded.

**Cause.** The invoice followed the relay that the phone had chosen, which hears of it only with the new channel.

**Fix.** Until then it names the relay of the last channel, as the printed ones do. Withholding it, as from an heir, would have left an offline phone with none.
A phone that has never had a channel still shows its first choice, with the warning that it cannot collect.

**Test.** `an_invoice_that_is_shown_in_mid_move_is_paid`, which failed before.
