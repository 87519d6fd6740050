# An outage made top-ups stale

An independent test of deadlines found WAIT-5. A relay that was down for two hours closed four awake payees' channels as it came back, as their top-ups were unused.

The two hours counted blocks in which the relay served nobody. A relay that reaches the tip after starting, or after losing the chain, now adds the blocks that it missed to each top-up's date. That is stored, so the next leader agrees.

Test: `a_relays_own_outage_makes_no_top_up_stale`.
