# A restored payee opened a lock of 1

Bug: wallet-2 2

The backup had a fair lock, and the published state, with a lock of 1, only as a proposal. The payer spent 200,201, and the payee got 1.

**Cause.** The wallet judged one state's lock, and the resolver spent another's with the preimage.

**Fix.** The resolver hands the wallet the lock of the state that rebuilds the published txid. Nothing is freed by a hash (404).

**Test.** `a_restored_payee_does_not_open_a_lock_of_1_for_a_fair_one_in_the_state_before`.

**Cost.** None.
