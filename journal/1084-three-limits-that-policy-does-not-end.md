# Three limits that policy does not end

Not fixed. They are from the list of known bugs. Each was judged on paper, and its test stays an expected failure.

| Test | Way, and why it was not built |
| --- | --- |
| `stalled_claims_that_overfill` | Each claim is signed whole and takes a slot, so only admission can help. Places for windows of 30 or more change what the phone, the relay and the towers sign, and earlier towers refuse them. A tower could instead refuse a claim record past a count. That comes after the reveal, so the payee must close, and strangers could bring it about at an honest relay. The count would have to be stored, too. |
| `by_publishing_its_tiny_locks` | A published lock costs 246 at any amount, and the cheat's payments are refunded. So a bound on tiny locks only has it use larger ones. A bound on all that meets the test is a dozen locks on a trunk, where a backlog needs thousands. |
| `the_books_of_a_trunk_breach` | Only a lock's spend shows whose it was. The victim would have to follow up to 4,096 outputs that it leaves to the cheat, and some may never be spent. Only the simulator's checks read that count: the loss meter and the wallet count phones' channels alone. |
