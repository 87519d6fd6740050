# A first payment counted as a repeat

An independent record of clients' requests found it. After a restore, `pay` with no id refused a first payment if the history had a refund, or a payment for an order, of that amount to that payee.

**Cause.** A line with no date of sale counted as one of 0.6.2, whose id may have been drawn ([6103](6103-an-old-equal-order-was-paid-again.md)). But the diary drops that date.

**Fix.** A refund, or a line with a bill, is never of 0.6.2.

That mistake hid a double payment. Each try of an order has its own id, and the search stopped at the first free one. A failed try can have no page, so a restored wallet could miss the later try that had paid.
The search now goes on past up to 32 tries that it does not know.

**Tests.** `a_restored_refund_is_no_equal_of_a_plain_payment` and `an_equal_order_is_known_though_its_failed_first_try_has_no_line`.

**Still open.** A restored plain payment whose chosen id has twelve digits looks just like a drawn one. An equal order then ends with exit code 3, which names that payment and an id to pay with.
