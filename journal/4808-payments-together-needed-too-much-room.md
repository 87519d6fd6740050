# Payments together needed too much room

It was known from earlier runs (K47). A relay with 5 million saved three payments of 3 million for its own phone.

**Cause.** Each was judged alone.

**Fix.** Each is judged beside all that the relay holds, unless its payee has the room. So a rich payer can have others' payments rejected, as it could those to other relays. Payments from other relays, and several in one update that each fit the payee's room, stay open. See [4800](4800-one-plan-for-a-relays-money.md).

**Test.** `payments_that_together_need_more_room`.

**Undone** in [4822](4822-a-held-payment-with-room-counted-twice.md). The test is an expected failure again.
