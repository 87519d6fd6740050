# A close starts no payment

**Found by** an independent test of cut wakes, on real processes.

**How it showed.** A payer's wake ended after her relay's first answer. She cancelled the payment with no coverage, and her next command was `close`. All 18 such payments were delivered.

**Cause.** She had the relay's signature on the state with the hold, and so published that. A call-off goes out only with a step, and a closing channel sends none.
Since [427](427-a-hold-that-a-close-saves.md) the relay saved any hold that it found in a final commitment, as the money would otherwise have stayed locked until its expiry. Waivers have since ended that reason.

**Fix.** That arm is deleted. A hold that no update has made irrevocable ends as never saved, the relay waives it, and the payer has its money three blocks later.

**Not chosen.** Repeating the call-off before publishing fails while the relay is down, which is when people close.

**It also ends a limit.** After a deep reorg, a payer could publish the state before such a hold, which the relay had never heard revoked, and the relay lost the payment.

**Tests.** `a_close_starts_no_payment_and_its_hold_comes_back_at_once` replaces 427's test, and failed without the fix. `a_deep_reorg_does_not_let_a_payer_publish_the_state_before_a_delivered_hold` was expected to fail. It is deleted, as nothing is delivered now, and so it had nothing left to check.
`a_payment_that_was_saved_unheard_before_a_close_is_not_queued_past_its_expiry` loses the relay's `Saved`, where it lost the payer's revocation. That is now the only way in which a payer closes over a saved payment that it shows as queued.
`a_payment_that_only_the_published_state_holds_is_back_in_the_balance_once` expects a rejection where it expected a delivery, and still checks the balance to the unit.

**Cost.** A payer who closes in the middle of an update has that payment rejected, where it used to be paid.
