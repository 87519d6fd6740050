# A channel that only pays was never renewed

T9. An independent test of the towers found it: a payer's channel was past its age and 100 updates, and towers kept its records for ever.

**Cause.** The relay looked for a worn channel only in a session that had claimed a payment.

**Fix.** It looks in every idle session. A session that was shown no letter judges its link by the greeting's round trip, so a slow link is still spared.

**Cost.** A busy payer's channel stops for one splice in 90 days.

**Test.** `a_worn_channel_that_only_pays_is_renewed_unless_its_link_is_slow`.
