# Review of the checkers' excuses

Of [853](853-the-checker-failed-sound-runs.md) and [854](854-two-faults-of-the-simulator.md).

| Excuse | Could hide | Now | Test |
| --- | --- | --- | --- |
| A delay of 1 s is a cut link | An unpunished breach, though the guard had the tip | For a breach it takes 2 s | `a_delay_that_a_tower_can_watch_through` |
| A late close belongs to the old channel | The new relay's needless close, if the old one never came back | The old relay must have served since the phone was lost | `a_close_while_the_old_relay_is_still_out` |
| Tiny outputs on the money's way | A loss, behind another phone's close that the relay's coins had passed through | Those do not count | `the_tiny_holds_of_another_phones_close` |
| A withdrawal is short by the wallet's own coins | Coins that the wallet had forgotten | All that the chain has at its keys counts. What its channel can spend is still the wallet's word | `coins_that_a_wallet_has_forgotten` |
| A paused leader is out | Nothing new: with two relays or more it already was, through their link | Kept | |
| The drain waits for the tip | Nothing: the wait is bounded, and the same checks follow | Kept | |
