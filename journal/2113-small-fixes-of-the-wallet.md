# Small fixes of the wallet

| fault | fix | test |
| --- | --- | --- |
| The guide's till ended a sale on an earlier buyer's payment, and could not say whether it was paid. | Each sale has a random memo, and `sell` returns the answer. | `till_ends_no_sale` in `bindings/tests` |
| Payments to a wallet that had never reached its relay were saved and then refunded. | One rule for new and restored wallets: no invoice until it has had a channel, or its relay has named one. | `made_with_no_coverage_gives_no_invoice` |
| JavaScript and jq rounded an id above 2^53, and a script paid it again. | Every id in a wallet's JSON is a string. Strings only for large ids would have hidden the fault until the first large one. | `an_id_is_text_in_json` |
| `sync --stay` blamed towers or a relay when its time ran out in mid-payment. | A server is named only once nothing has moved for 3 s, or for half of a shorter coverage. Timing the obstacle alone would not do, as a busy till always waits for something. | `blames_no_server`, `in_which_nothing_moves` |
| `--memo -tea` was refused. | It is taken, unless it is an option's name: `--memo $EMPTY --quote` would else have paid. | `a_memo_may_start_with_a_hyphen` |
| `--quote` did not say that money was lacking. | It says how much. | The same |
| A `restore` took a copy over before it refused its directory. | It checks first. | `a_directory_that_has_dropped_a_group` |
| `open_channel` beside a withdrawal said that a channel exists. | It has an error of its own. | `a_deposit_that_an_app_finds_stays_out` |

## A coin that called a leave off

Any new coin that `find_coins` met called a standing leave off, a stranger's too ([1501](1501-a-deposit-in-an-app-after-a-cut-leave.md)).

The plan was to store the leave's height, and to send only earlier coins. But a leave is ordered with no coverage, and so has no height. The first height that it hears
later would count a deposit in between as earlier, and send it away. A height worked out from the clock errs both ways, as blocks keep no time.

So every coin that a look for deposits finds counts as later. It calls nothing off, stays out of the leave, and is kept when that is over. Giving `leave` again sends it.
The cost is that the balance leaves it out meanwhile, and a warning says so. A coin that only the leave's own look finds is sent, as before, and so is one that
waits at a handover. `a_coin_from_before_a_leave` now passes.
