# A trader lost accepted notes when the buyer's relay was retired

An independent test of the operator's tools found OP13: her sync, in good time, ended at once and collected nothing. The wallet dropped every assignment whose relay had ended, though a retired relay still holds and pays its notes.
Now the trader and the buyer both go on submitting to a retired relay, and her sync waits for the letters. Only an abandoned relay is passed over.
Test: `a_sale_is_paid_though_the_buyers_relay_is_retired_before_anybody_submits_it`.
