# An offline sale was paid again

A review of the design found D1. A buyer paid in notes with no coverage, and lost the phone. The restored wallet paid the same id again, as no page or label had it.
Now each note of a lost phone is suspect until it is refunded or its sale is known, and a price that suspect notes add up to is refused. See [the design](4200-doubts-after-a-restore.md).
Test: `a_sale_that_only_the_lost_phone_knew_is_not_paid_again`.
