# Views that disagreed

**Found by** independent tests of a first month's use and of the clients, as u7, u8 and c9.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A purse hid held payments from support | The list was cut at 20 before notes were told from payments | The relay sums unspent notes up apart |
| A cancelled sale in notes was `queued` in the history, and `saved` in its order and the statement | Each view had to call `show_withheld` itself | The store's readers call it, and no interface can |
| The `pay` that then sent the notes said that they were queued | It printed the status from before its wait | It prints the one after |
| `refund --to` dropped the invoice's time to collect | Only the payee was kept | A refund's expiry is lengthened as a payment's is |

**Tried.** Calling every sale `queued` until its relay has heard of it, as `GET payments/KEY` does. Every earlier release shows those lines as `saved`, and their holds are, so the tests of upgrades refused it.

A return address has no time to collect, so a refund with no `--to` still gets the shop's own.

**Tests.** `market/views.rs`.
