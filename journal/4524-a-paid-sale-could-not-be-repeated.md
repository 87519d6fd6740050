# The repeat of a delivered sale in notes failed

An independent check of clients' records found that `pay --from-purse` exited with 1 once its notes had ended, as there was no code to show. A script would take that for an unpaid sale.
The command now reports it as it does any repeat. Test: `a_sale_in_notes_that_has_ended_is_repeated_as_any_payment_is`.
