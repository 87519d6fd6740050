# A refund of all that was left paid nothing under a used number

Found by an independent test of the connectors (CONN-14). After refund 1 of 100, refund 1 with no amount got 200.

**Cause.** The earlier amount was taken for the missing one.

**Fix.** It is a repeat only if the sale's other refunds are enough to make that one the rest. Failed ones count, as they may have stood at the time.
No record says whether a refund named its amount. So if failed refunds fill the gap, the call is still taken for a repeat, and its answer has the true amount.

**Test.** `a_refund_of_all_that_is_left_is_no_repeat_of_a_refund_of_a_part`, which failed before.
