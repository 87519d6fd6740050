# Only the payee's relay can have an abandoned relay's payment refunded

Bug: relay-2 8

**How it showed.** A third relay reported a claimed payment as unclaimed. The payer was shown a refund, and the payee kept the money.

**Cause.** The relay did not ask who reported, and the first report stood even against a preimage.

**Fix.** For a payment in its records, only the relay that the record names is believed. For one in no record, the relay passes each report on with its
source (`ReportedUnclaimed`), and the wallet believes only its payee's relay. Either way a refund is told only from the expiry on, and until then a
preimage from any relay outweighs it.

**Tests.** `abandoned::`.

**Cost.** A message and a table. The refund is told at the expiry, which is still before its money is back. A restored payer does not know its payee's
relay, so it shows an unrecorded payment as *elsewhere*.

**Not chosen.** Refunding no unrecorded payment: after empty disks every honest refund would be *elsewhere*. Letting a preimage outweigh a refund at any
time: the relay could then take a hold that the payer has shown as refunded.

**Left.** The payee's own relay, or the one that it has just left, can still deny a claim whose letter is gone. The abandoned relay bears that.
