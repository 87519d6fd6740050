# A true refund was put off until the debt had lapsed

**Found by** an independent test of journal 6700 (c3-seeds-1). A payee closed after the expiry, was restored, and put the refund's token off until the close was over. It then slept for 30 days, and kept the refunded payment.

**Fix.** A commitment that confirms after the expiry can have no timely claim, so the token counts at once.

**Test.** None in the repository yet. It was shown on real processes.
