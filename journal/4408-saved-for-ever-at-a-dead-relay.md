# Saved for ever at a dead relay

**Found** by an independent test of the towers (T4). A payer took its hold back on chain. Over 60 days later the payment was still *saved*, and its repeat exited with 0.

**Cause.** The wallet gave up only on a relay that the directory called ended.

**Fix.** It gives up on any relay that is still silent 60 days after the close. The payment ends as *elsewhere*, since the relay may have delivered it before it died.

**Test.** `a_payment_is_not_saved_for_ever_at_a_dead_relay`.
