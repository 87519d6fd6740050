# An equal order from before the upgrade was paid again

Found by an independent test of the operator's tools (test-ops-3). A `pay` succeeded under 0.6.2. After the upgrade, the same command paid again.

**Cause.** 0.6.2 drew a random id for an order with none, and forgot its terms once it had reported the order.

**Fix.** The conversion of such a file notes the terms of its newest 25,000 payments and 25,000 withdrawals that have a drawn id and have not failed.
That leaves half of the table of noted orders free. A user's own id of twelve digits looks drawn, so an equal order with no id is refused after it too.
A file that 0.7.0 has converted already, and a wallet that is restored from its words alone, still lack those terms.

**Test.** `an_equal_payment_from_before_the_upgrade_is_not_paid_again`, which failed before.
