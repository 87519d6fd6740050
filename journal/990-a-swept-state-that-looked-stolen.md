# A swept state that looked stolen

Bug: new, found by the relay that signs (760), seed 94013422

A relay published its latest state, which paid the payee in full, and swept its own balance. The payee was restored. Its backup had that state's secret, and listed a payment
that the lost phone had received. The wallet showed it as *lapsed*. No money was lost.

**Cause.** The wallet took a revoked commitment that its relay had swept as proof that a claim was lost. But a relay can give the secret away once it has swept.
And a restored wallet cannot tell whether that state was from before the payment: the relay can leave receipts out, or list a lock that nobody signed.

**Fix.** After a restore such a payment ends as *elsewhere*, on both paths.

**Tests.** `swept_states`.

**Cost.** A restored payee that was truly robbed by an unpunished state also shows *elsewhere*.
