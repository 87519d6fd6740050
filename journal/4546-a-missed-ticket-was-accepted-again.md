# A missed ticket was accepted again

Found by a run of the simulator (S8). A trader with a stopped clock read the chain, saw a ticket as missed, and then accepted it again.

**Cause.** The time left was counted from the height that towers had given, and not from the tip of the chain.

**Fix.** The greater counts. The tip is not stored, so the fault remains after a restart: `a_trader_who_has_read_the_chain_past_a_tickets_end_refuses_it_after_a_restart_too` is expected to fail.

**Test.** `a_trader_who_has_read_the_chain_past_a_tickets_end_does_not_accept_it`, which failed before.
