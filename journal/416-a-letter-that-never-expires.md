# A payment of 1 that stopped every sync

Bug: wallet-2 8

A relay paid 1 by a letter that expired at `MAX_HEIGHT`, and gave no verdict. It stayed pending, so no sync ended, at any relay.

**Cause.** R5's 30 days count from the expiry, which had no bound.

**Fix.** The phone reveals for no letter that expires over 60 days ahead, off chain or on.

**Tests.** `a_letter_that_outlives_every_payment_is_not_claimed`, and `a_payment_of_1_that_never_expires_does_not_stay_pending_for_good`,
which now runs in CI. It mines 31 days in place of 61, which is enough for its control.

**Left.** One that 0.4.0 has claimed stays pending.
