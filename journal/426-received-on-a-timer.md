# Received on a timer

Bug: K2

After 30 days with no verdict, a payee showed a claim as received. Its payer could have been refunded, and be asleep with the token.

The money is still freed then, but the payment ends as *elsewhere*. The payee keeps it, at the cost of the relay that was out.

Test: `a_payment_whose_token_never_comes_is_kept_and_not_shown_as_received`.
