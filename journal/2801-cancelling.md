# Cancelling, and an outbox that expires

A mistaken payment left with the next sync, however much later. The only ways to stop it were a close and a restore.

An offer rides in the hello, so even a dial that fails may have reached the relay. A payment's expiry is stored before its first offer leaves, so an expiry of 0
already says "never offered", and such a payment ends at once.

For the others, the first plan was to change nothing on the wire, and to let the next greeting decide. But a proposal stands until it is signed. So a hello whose answer was lost,
which is the usual failure at the edge of coverage, would always have been paid. `CallOff` now goes ahead of the phone's signature. The relay's record ends as
*never saved* if it is still only proposed, and the hold comes back in the next update, as a lapsed one does. A test cuts the wake after each frame: the payment is cancelled exactly when its
payee could not yet have collected it.

*Cancelled* is a reason for a rejection, and not a new stage. So it is shown only when no signed state has the hold, or the money is safe, and no lie of a relay can have it paid.

The outbox's limit uses the same path, by the phone's clock. A clock that has gone back by more than the limit also ends the payment, as the wait is then unknown, and
not paying is the side that can be mended. Payments from earlier releases count from their first turn in this one.
