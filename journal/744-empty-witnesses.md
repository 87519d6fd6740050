# A witness with an empty disk ends no wait

Bug: K20, relay-2 8, what journals 474 and 476 left

**How it showed.** A relay with old disks served a second after a wiped tower had answered, and refunded a delivered payment.

**Fix.** Only a sealed edition starts that second, unless the records have handed none out. Otherwise the relay waits for every witness.

**Test.** `a_witness_with_an_empty_disk_does_not_end_the_wait`.

**Cost.** A relay that restarts whole is out while its only witnesses with an edition are.

**Left, with no fix.** If every witness is empty, old disks hear just what sound ones would, and sound ones must refund at the expiry.
Likewise a payee's relay that denies a claim tells an abandoned relay just what an honest one tells of an unclaimed payment. Only the sleeping payee knows better, and
without the preimage the hold goes back whatever the payer is shown.
