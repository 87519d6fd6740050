# The loss bound held a merchant up

It was known from earlier runs (K100). While strangers kept a relay past its loss bound, a merchant's seventh sale waited for a day.

**Cause.** Each further splice needed twice as much in the mailbox as the last, but gave room only for one sale.

**Fix.** What the phone has used counts too, and each top-up gives the room that earns the next. So one phone's splices still grow only with the logarithm of its takings.

**Test.** `past_the_bound_a_merchant_is_topped_up_for_each_of_ten_sales`.

**Cost.** Such a top-up can take half of the free funds. A merchant that needs more than that in one step still waits.
