# A relay that answers and gives no channel; a deposit that is gone

Bug: the rest of commands 2 and 3

**The relay.** Its 20 s counted within one wake. A wake now adds its time to the stored sum once the relay has had 2 s and three round trips for an opening,
so wakes that are too short for any opening still move nobody. Only a signed channel clears the sum. That costs a write each second meanwhile.

**The deposit.** A first funding on a coin that a reorg had taken was cancelled with that same coin, for ever. When the funding is stuck and the chain lacks the coin,
the wallet now stops counting it, and opens with what it has. The recheck of R22 counts it again if it returns.

Tests: `short_wakes_add_up_to_leaving_a_relay_that_answers`, its control `wakes_that_are_too_short_for_any_opening`, and `a_first_opening_goes_on_without_a_deposit`.
