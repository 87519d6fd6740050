# A restored copy gave its outbox up too soon

- **Found by** independent tests of clients' records and of the daemon (R3, CONN-10).
- **It showed** as *elsewhere* for a payment that was cancelled or delivered. An old image of a phone called a delivered one *rejected*.
- **Cause.** The file ended its queued orders before it had read anything.
- **Fix.** [The one join](5100-one-join-for-payments.md) strands them. A superseded file rejects them only once its close shows no later state.
- **Test.** `a_restored_copy_learns_that_its_queued`, `a_restored_copy_tells_no_elsewhere`, `an_old_image_of_the_handset`.
