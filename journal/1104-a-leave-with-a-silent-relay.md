# A restored wallet left before its relay had answered

Found by the tester of the clients, on real processes.

With its relay down, a restored wallet's `leave` exited with 0 and sent nothing. When the relay came back, the money stayed in a wallet that its user took for empty.

**Cause.** The leave ended once no *known* close had to pay out.

**Fix.** It stands while a relay may have the wallet's money, and the command exits with 1 and names that relay, as `sync` does.

**Test.** `a_restored_wallet_has_not_left_until_its_relay_has_answered`.

**Costs.** `leave` fails until that relay answers or the directory ends it.

## The first fix was broken

The tester of the wallet's fixes restored a file from before a splice, or the words twice. `restore`, `sync` and `leave` then all exited with 0, with no money: any restored channel counted as the one that was sought.

Now only one that its relay has sent in this restore counts, and only if it is not empty. `leave` trusts none, and stands until every relay has answered. It also waits for their answers, where it had ended before they came.

**Test.** `an_old_or_empty_channel_does_not_stand_for_a_silent_relays_answer`.

**Costs.** A relay that has been down ever since a restore keeps that wallet's `leave` from succeeding, though all is sent. So it does the `sync` of one whose channel was empty.

**Left.** A second restore that finds a stopgap channel with money in it exits with 0. The rest comes when the silent relay is back.
