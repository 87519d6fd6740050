# Stated effects were untrue of the whole network

- **Found.** By an independent test of the dashboard (DASH-5, DASH-6 and DASH-9). The rest were said to carry a load that nobody carried, a harmless tower came first, and an empty retired relay could "stop payments".
- **Cause.** Each node was judged alone.
- **Fix.** A node is judged with its relay or group. Those that are needed come first, and the page lists up to twelve of an urgent kind. A replica that lacks only its mates is not called unwell.
- **Test.** `what_stops_payments_comes_first_and_the_last_sound_replica_is_not_blamed` and `a_retired_relay_that_holds_nothing_can_stop_no_payment`.
