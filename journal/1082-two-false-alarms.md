# Two false alarms

Both were found by the simulator, and both were its own faults.

| Seed | Finding | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `--cheat phone` 95007135 | R7: a step leaves before its state is durable | The check took any `Switch` at its word as it was sent, and looked for the relay's next step in a made-up channel | It follows a switch once the relay has stored that the old channel is over, and knows the new one. Until then every step is checked against the old | `a_switch_to_a_channel_that_is_not_its_own` |
| `--cheat relay` 94100002 | A phone loses 189 | 286 holds of 2 all went to their split's fee, as [they must](../docs/reference/transactions.md). The split then led to no coin of the phone's, and the judge allowed nothing for it | For such a split it allows exactly the fee beyond the reserve's share. Both sides have signed that | `just_what_its_holds_put_into_their_split` |
