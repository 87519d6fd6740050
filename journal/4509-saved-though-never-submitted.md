# `pay` said `saved` for a sale that no relay knew

An independent test of the wallet found W8: `pay` after `pay --from-purse` never went online, as it went by one note's stage.
`Store::payment_as_ordered` now gives one status for a sale, which is `queued` until the relay has answered. The command, the daemon and the bindings all use it.
Test: `a_sale_that_was_refused_is_paid_with_coverage_only_once`.
