# A relay's breach was soon forgotten

- **Found.** By an independent test of the dashboard (DASH-2). Minutes after a breach, `status` said that all was well.
- **Cause.** The finding went with the channel's records.
- **Fix.** The relay stores the height of its first breach, and `status` reports it until the relay is drained. A tower's report does not name the relay, so this rests on the relay's own word.
- **Test.** `a_relay_that_has_cheated_is_a_problem_until_it_is_drained`.
- **Cost.** One new record in a relay's state.
