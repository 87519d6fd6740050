# A restored payee past the cutoff

Bug: K1, its rest

**How it showed.** The checker exempted a restored payee from the rule of the wake. Without that, one whose lost phone had only signed was paid on chain
in a wake that began one or two blocks past the cutoff.

**Cause.** The rule was checked where a payment is first listed, and a backup lists it without that check. A wallet could also list it in time, sleep, and reveal late.
The reason given, that the lost phone may have revealed, does not hold: its receipt or the relay's copy of the preimage says so, and towers claim for it.

**Fix.** The rule is checked where a preimage that has never left goes on chain. A tip that is read in the wake counts like a height from towers.
The exemption is gone.

**Test.** `a_restored_payee_opens_a_lock_on_chain_only_in_a_wake_that_begins_by_the_cutoff`.

**Cost.** A claim whose broadcast was never answered is given up two blocks sooner, if the phone has slept since.
