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
