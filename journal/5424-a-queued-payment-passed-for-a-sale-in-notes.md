# A queued payment passed for a sale in notes

An independent test of the clients found it. `pay --from-purse` took any earlier payment with no code for a sale that had ended, and exited with 0. If that one waits in the outbox, it now fails and says so. Test: `a_payment_in_the_outbox_is_not_taken_for_a_sale_in_notes`.
