# A restored wallet left before its relay had answered

Found by the tester of the clients, on real processes.

With its relay down, a restored wallet's `leave` exited with 0 and sent nothing. When the relay came back, the money stayed in a wallet that its user took for empty.

**Cause.** The leave ended once no *known* close had to pay out.

**Fix.** It stands while a relay may have the wallet's money, and the command exits with 1 and names that relay, as `sync` does.

**Test.** `a_restored_wallet_has_not_left_until_its_relay_has_answered`.

**Costs.** `leave` fails until that relay answers or the directory ends it.
