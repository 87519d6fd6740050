# A sleeper never heard its refund

**Found** by an independent test of deadlines (WAIT-6). A payer closed, and slept for 65 days. It took its hold back, and showed *elsewhere*.

**Cause.** The relay dropped the outcome 60 days after the close.

**Fix.** The relay keeps it while a hold of that close is unspent. The wallet cannot take "forgotten" for a refund, as a relay may have delivered a payment and missed its hold.

**Test.** `a_payer_that_sleeps_for_months_after_its_close_hears_of_its_refund`.

**Cost.** The relay keeps such a channel's record for as long as its payer leaves the money lying.
