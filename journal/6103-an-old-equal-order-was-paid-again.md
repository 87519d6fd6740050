# An old equal order was paid again

A review found that a restore from words knew an order of 0.6.2 with no id only among the last 1,000 lines.

**Cause.** 0.6.2 drew such ids at random, and the diary keeps only the ids of older lines.

**Fix.** The diary also gets an id that follows from the order's terms. It costs six bytes for each such order. A file of 0.7.0 tells its ids once more after its upgrade.

**Test.** `an_equal_order_of_0_6_2_is_known_after_a_restore`.
