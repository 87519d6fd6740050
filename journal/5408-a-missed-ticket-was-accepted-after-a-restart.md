# A missed ticket was accepted again after a restart

Simulated runs found S8. With a stopped clock, only the chain's tip showed that a ticket had run out, and the tip is not stored.
The wallet now stores the height at which it gives a payment up as missed, and counts on from there. Test: `a_trader_who_has_read_the_chain_past_a_tickets_end_refuses_it_after_a_restart_too`.
