# A bound purse ended with its trader's old relay

An independent test of the wallet found W10. Bound notes name the relay of their invoice, and the buyer's relay rejected each one once that was retired.
A spent note already follows its payee's forwarding record, so the relay now admits them. If the retired relay is gone too, it backs them with no reservation. The trader counts them as open, as after any move.
Binding them to her new relay would need her record before any offer, and a drained relay's buckets are too large to be shown. Test: `a_bound_purse_is_refilled_after_its_trader_has_left_a_retired_relay`.
