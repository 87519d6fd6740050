# After `cancel`, `pay` reported success and paid nothing

An independent test of the wallet found W1. The trader refused a code, the buyer withheld it, and then paid the same request with coverage. That was taken for a repeat of a saved payment, as notes are `saved` from the start.
`Phone::queue` now makes a withheld sale due again, so it is paid once even if the trader kept the code. A repeat of `--from-purse` only shows the code, so a replayed script undoes no `cancel`.
Another id is refused with the true cause, and the buyer's order is `unpaid` meanwhile. Test: `a_sale_that_was_refused_is_paid_with_coverage_only_once`.
