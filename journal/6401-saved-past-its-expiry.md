# A payment was shown as saved past its expiry

PC1 and K116, from the promise check. After a sync, nine payments were still `saved` some 600 blocks past their expiry.

**Cause.** A refund is shown only once its money is safe (R5). In a closed channel from before 0.7.0, signed scripts put that up to two penalty windows later. The wallet had no status for the time between.

**Fix.** The status `overdue`. A wallet sets it when the chain is past a saved payment's expiry, and the channel has closed, the relay is silent, or the phone has been online for 30 s.
It is not `refunded`, as a relay that has the preimage can still take the hold. The wait for the money stays, as old signatures cannot be changed.

**Tests.** `a_payment_is_not_shown_as_saved_past_its_expiry_while_its_relay_is_down`, `a_payment_in_a_closed_channel_of_an_older_kind_is_not_shown_as_saved_past_its_expiry`.

**Cost.** Programs meet one more status, and a payment's record has one more byte.

**A regression.** An independent test found that a repeated `pay` of an overdue payment failed, and advised a new id. It succeeds again: `the_repeat_of_an_overdue_payment_succeeds_and_pays_nothing`.
