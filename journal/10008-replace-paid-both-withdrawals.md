# `--replace` paid both withdrawals

**Found by** an independent test of the operator's tools.

**How it showed.** A withdrawal ended with "not paid yet". The relay paid it later in the background. The operator, who had not looked again, gave another with `--replace`, and both were paid.

**Cause.** `--replace` was read only while the latest order still waited. After that the command was an ordinary further withdrawal.

**Fix.** With `--replace`, the command fails if the latest order, or one that it had replaced, was paid. If there was none, or it has lapsed, only one can be paid anyway.

**Test.** `an_order_that_was_paid_unseen_is_not_replaced`.
