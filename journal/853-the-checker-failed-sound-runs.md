# `tallyfern-check` failed sound runs

Bug: outages 4, three of its rows

| Showed | Cause | Fix | Test, each with a control that must still be found |
| --- | --- | --- | --- |
| `NeedlessClose` and `NeverReopened` for a phone that was restored while its relay was out | The old relay closes once it is back, which is after the next opening, so the close was taken for the new channel's | One such close belongs to the old channel, if the phone was lost, that relay was out, the phone went to another, and no close came in between | `a_restore_while_the_relay_is_out` |
| `NotPaidIn30s` under a `delay` of 1 s or more | It ignored the fault, which the manual and the audit take for a cut link | It follows the manual | `a_long_delay_excuses` |
| `WrongBalance` for a close with thousands of tiny holds | It allowed a flat 1,000 for outputs that are not worth their sweep | It also counts those that the chain has on the money's way | `a_close_with_thousands_of_tiny` |

A larger flat allowance was rejected: it would hide a loss in every other close.
