# The history called withheld notes `saved`

This was left over from W1, which an independent test of the wallet found. Only the account knows that a sale is withheld, and the history read each note alone. It now shows them as `queued`, as the sale is.
Test: `the_history_does_not_call_a_withheld_sale_saved`.
