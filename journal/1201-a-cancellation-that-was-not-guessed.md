# A cancellation that was not guessed

Bug: the simulator, seed 1000097001118

**How it showed.** A payee at 3 s woke in mid-claim, cancelled, and lost its channel 1.6 s before its revocation arrived.

**Cause.** It guessed that its offers and outcomes would ride on the cancellation ([804](804-cancelling-on-a-slow-link.md)). The relay may reject or put off any of them, and the update then takes a round trip more.

**Fix.** If there are holds or offers, a cancellation goes alone, and the phone guesses just that.

**Test.** `a_slow_payee_with_an_outbox_cancels_a_claim_at_its_cutoff_with_no_close`.

**Cost.** No format. What would have ridden on it waits one update. Between 0.6.0 and this release the guess is wrong whenever an offer or an outcome waits; [1335](1335-an-old-wallets-cancellation.md) mends that for outcomes at a new relay.
