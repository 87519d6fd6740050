# A restored shop took a new order for a paid one

**Found by** an independent test of the clients. Its first fix left this.

**How it showed.** A restored shop gave a new order with no memo the name and amount of a paid order that had one, and was answered `paid`.

**The cause.** A restored wallet knows an order only from the bill in its payment. That had no memo, and the payment's own memo may be the buyer's.

**The fix.** The last three bytes of a bill's seal are now a keyed digest of the order's memo and life. So a restored wallet tells a repeat from another order as the lost one did. Payers never read a seal, so no format changes.

**Cost.** A forger needs 2^40 payments where it needed 2^64. One other order in 2^24 passes for a repeat. Bills of 0.9.0 are judged as before, and an app of 0.9.0 that is given these words takes a payment with a new bill for a plain one.

**Tests.** `a_payee_knows_the_wording_of_its_own_bill`, and `a_restored_shop_that_repeats_an_order_is_paid_once`, which now also tries no memo and another life.
