# A retired relay ran out of fees

Found by an independent test of the operator's tools. After `retire --force` and `withdraw all`, the first of two payees was paid at her next relay, and the second never.

A withdrawal left the price of one trunk for all payments to the relay's own phones. But a retired relay closes a trunk as soon as it holds nothing for that peer, so each payee that moved cost a funding and a close, about 1,100.

It now leaves 6,000 more for each held payment. Keeping the trunks open would have kept their money from the operator for up to 30 days.

Test: `a_withdrawal_leaves_a_retired_relay_a_trunks_fees_for_each_payee_that_has_yet_to_move`.
