# The customers of an ended relay got no pass

**Found by** independent tests of the clients and of the operator's tools.

**How it showed.** A customer slept while her relay was abandoned or removed, and passes went on. Every relay then refused her a channel, and what was held for her went back.

**The cause.** Only her own relay's census could name her.

**The fix.** Her wallet has that relay's signed permit, whose tag commits to her channel key. It shows the permit before it asks for a channel, and signs its own id with that key.
The registrar gives one pass for each permit, and only if that relay never finished a census. A relay that did has named its customers, and has since signed permits for wallets that have passes, which could otherwise turn each into a new identity.

Waiting for every census before passes go on was rejected, as one lost relay would keep them off for good.

**What stays.** An app of 0.9.0 shows no permit, and a wallet that is restored with no diary has none. The operator gives those a pass by hand.
While passes are off anybody can get permits, just as anybody can open channels.

**The tests.** `a_customer_of_a_relay_that_ended_before_passes_went_on_gets_the_first_tier` and `a_permit_that_is_not_the_wallets_own_earns_no_pass`.
