# A payee that was kept too busy to close

Bug: new, in the fix of wallet-2 10 (409)

The stall's clock left out each gap of over two blocks between polls. A relay that made every turn that long stopped the clock for good.

**Fix.** A gap that ends with a frame from the relay counts for two blocks.

**Test.** `a_relay_that_keeps_a_payee_busy_does_not_keep_it_from_closing`. It pauses the phone; no real one was loaded.

**Cost.** An app that pauses three times in one short claim may close over it.
