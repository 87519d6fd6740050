# What a close still owes

Bug: found by the tester of the clients, with a kill in mid-update and then `close`

**How it showed.** `closing` lacked a payment that was *received* through the payee's own commitment, or a refund that only the published state had. `leave` then exited with 0, and never sent that money.

**Cause.** `closing` was the balance of the last complete state, and had no claim locks. [1023](1023-queued-past-its-expiry.md) mended only a published state that has less.

**Fix.** It is the published state's balance, with each claim that is received or won and not yet paid out.

A payment that has finished is not in memory, so a won claim is told by the channel's list of shown payments. The first version so counted one that had lapsed. A claim that times out in the phone's own commitment
now stays off that list. Keeping won payments open until their payout was rejected, as no `sync` would finish for a penalty window.

**Tests.** `a_payment_that_is_received_through_its_payees_close…`, `a_refund_that_only_the_published_state_has…`, `a_payment_that_only_the_published_state_holds…`, `a_payment_that_lapses_in_its_payees_close…`.

**Cost.** By reading: if such a file is then restored, a relay that still lists the lapsed claim can have it shown again, as after a restore from the words. A claim that lapsed before this release counts in `closing` until that close ends.
