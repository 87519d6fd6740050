# Small faults and leads

**Found by** the independent tests of the clients, the users, the limits and the field, which listed them with no script.

| Fault | Now | Test |
| --- | --- | --- |
| After `Storage` or `Keystore`, opening the wallet again gave `Busy` while the app had the old object | A phone that has halted gives its locks up, and can write no more | `a_phone_that_has_halted_lets_the_wallet_be_opened_again…` |
| `history` kept the future day of a line that the statement had set back | The store's readers give both the same time, and periods go by it | `the_history_has_a_line_that_was_set_back…` |
| Suspending and reinstating a stranger gave it a pass | It needs a tier first, as any stranger does | `the_operator_changes_only_what_it_names` |
| Registering a number again reset `lookups_a_day` | It stays while the wallet does | The same |
| A node that started on a full disk never left its admin address | It keeps trying | `the_address_is_left_once_the_disk_takes_it` |
| 3,000 calls that waited for orders kept a core busy, and a paid one was answered up to 1.7 s late | An event wakes only its order's calls. The others read less often as they grow in number, so with 3,000 an expiry is told up to 12 s late | `an_orders_event_wakes_its_own_calls_and_few_others` |
| A withdrawal of 0 was called too little money, and a full disk an I/O error | Each says what is wrong | |
| The manual lacked a handed-over phone's `elsewhere` line | It has it | |

`registrar pass --tier` right after `policy --tier` did not fail in 12 tries. The manual's first deposit goes into an open channel, so its fee is the documented one. A busy daemon that checks a payroll as if nothing were spent now only makes [its rows wait](12301-a-limit-that-passes-delays-an-order.md).

**Not tried.** 58,000 verdicts in the greeting of a phone with no channel, a wallet that returns to an earlier relay while the registrar is down, and a sleeper's first sync after all replicas have moved.
