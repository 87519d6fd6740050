# Direct copies jam a narrow link

Bug: open, found with 680. In one run of the test's case, 0.4.0 paid all 20 by 40 s, so it is worse now.

**How it shows.** At 8 kbit/s, a payee whose claim record goes to the towers directly may get nothing more in that wake. It takes a relay that cannot reach the towers,
or a large backlog at a round trip of 2 s, where an honest answer still comes a moment too late. All was paid once the link was wide again.

**Cause, as far as traced.** The phone dials three towers, and sends four copies. Its ping waits behind them, so it takes the relay for dead and dials again.
With no connection it reckons with 16 kbit/s, and sends three more copies before the first are through.

**Test.** `records_that_go_directly_do_not_jam_a_narrow_link`, an expected failure.

**What failed.** On a backlog of 120, before batches were limited, these did not end the stall: reckoning with 8 kbit/s when there is no connection, keeping the relay's link
during a direct upload, sending no copy through the relay, and always allowing the relay 4 s for a record's size. They were not tried with the limit.
