# A batch that left too soon

**How it showed.** In a slow seed, one of seven released payments made the first batch. The other six were paid two round trips later.

**Cause.** A batch waits 120 ms for its locks, however slow the payee's link is.

**Fix.** It waits a quarter of the payee's round trip, from 120 to 750 ms.

**Test.** `a_slow_payees_first_batch_waits_for_the_locks_of_a_distant_relay`.

**Cost.** A silent peer delays a slow payee's other payments by up to 0.63 s more.
