# Clocks and tickets that stay open

These are arguments from reading. No fix was written, and nobody has reviewed them.

| Bug | Why it stays |
| --- | --- |
| `a_trader_whose_clock_has_stood_still` | Her wallet gets the same ticket and time as in an honest sale at once. It needs a second clock, and a phone that was off has none. |
| `was_fast_from_the_first_line` and `a_clock_that_is_a_week_behind` | In both the clock steps back a week, and they need opposite answers. The chain shows the step, and not which side is true. A date from the servers would, in a new message. |
| `a_restored_trader_is_told` | The lost phone had no coverage after it accepted the ticket. |
| `a_restored_trader_knows_a_ticket` | It needs a new kind of entry in the diary. The restored wallet does refuse the ticket, as one from before its restore. |
| K75, for the trader's own relay ([6900](6900-a-review-of-what-was-called-impossible.md)) | She cannot tell which relay withholds a note. If she moved for that, any buyer's relay could have her channel closed by staying silent. |
