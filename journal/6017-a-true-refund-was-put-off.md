# A true refund was put off until the debt had lapsed

**Found by** an independent test of journal 6700 (c3-seeds-1). A payee closed after the expiry, was restored, and put the refund's token off until the close was over. It then slept for 30 days, and kept the refunded payment.

**Fix.** A commitment that confirms after the expiry can have no timely claim, so the token counts at once.

**Test.** `a_restored_payee_takes_a_refund_at_once_if_its_close_came_after_the_expiry`. Journal 7101 has the case that this fix left.
