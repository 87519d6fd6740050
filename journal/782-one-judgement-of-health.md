# `/health` and the alerts did not know what `status` knew

Bug: dashboard 2, and its smaller faults

**Cause.** `/health`, `RelayView::serves` and the dashboard each had their own list of the states in which a leader does not serve. None had
"no towers", and no alert fired for a relay that waits for a witness.

**Fix.** `Outage` is the one list. It feeds `/health`, the gauge `relay_outage` and its alert, `status` and the dashboard. `NodeUnhealthy` fires for
whatever else fails `/health`. A lack of towers is the whole relay's, so it does not hold up a rolling restart.

| Also | Fix | Test |
| --- | --- | --- |
| A joining group counted as guarding | Towers say that they are joining | `a_group_that_is_only_joining` |
| Closes counted as channels | The leader counts them apart | `closes_are_not_counted_as_channels` |
| A cheat's name was lost once it had buried the channel | The dashboard remembers it | `a_cheat_keeps_its_name` |
| "Nobody paid lately" beside deliveries | The tile is about wakes, and now says so | `payments_to_phones_that_are_online` |
| "1000 B" | The unit is chosen after rounding | `an_amount_that_rounds_up` |
| `payment` gave no stopped relay as a reason | It names those that the leaders list and the network lacks | The test of retiring, in `commands/relays.rs` |

**Tests.** `every_view_shows_each_state_in_which_a_leader_does_not_serve`, `a_relay_that_reaches_no_quorum_of_towers_is_not_healthy` on real
processes, the browser's test, and `alerts.test.yml`.

**Cost.** `payment` asks for every node's status too, if no relay knows the payment.
