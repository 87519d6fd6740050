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

## The fix went too far

Its tester found that a stranger's coin of 1 called an app's `leave` off, and so did a coin that lay at the address before the `leave`. The money stayed in the wallet, and nothing said why.

Now only a coin that is worth a deposit does. **Test.** `a_coin_too_small_to_deposit_calls_no_leave_off`, which failed before.

**Still open:** a larger coin from before the `leave`, which the wallet had not seen (`a_coin_from_before_a_leave`). The wallet does not store when a leave was ordered, so telling the two apart is a change of format.
The fix is kept, as the old bug sent money away, and this one keeps it in the wallet.
