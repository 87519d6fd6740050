# In an app, a deposit went to an old leave's address

Found by a tester of the clients (clients4-3).

**How it showed.** A `leave`'s sync ran out of time, and its farewell confirmed. A later `find_deposits` and `sync` sent 50,000 to the same address.

**Cause.** Only the command `deposit` called a leave off ([1102](1102-a-deposit-after-a-cut-leave.md)).

**Fix.** `Phone` does, below the commands and the bindings: before it asks the faucet, and when `find_coins` meets a coin at the address that the wallet did not know.
The command still does so at its start too, as it prints the address for coins that are yet to come.

**Rejected.** Calling it off at every look. An app that looks at each wake, a refused `withdraw` or a repeated `restore` would end a leave that waits for a close.

**Test.** `a_deposit_that_an_app_finds_calls_off`.

**Costs.** A `withdraw` or `restore` that finds a new coin calls a leave off too, and so does a `leave` that fails after its look. The money then stays in the wallet.
A sync that comes before any such look still sends the coin on, as a standing leave should.
