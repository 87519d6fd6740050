# An order that was repeated after a restore was paid twice

**Found by** an independent test of the wallet's clients.

**How it showed.** A shop made an order with an expiry, lost its machine, and repeated the call. The buyer paid the first request. The order stayed `unpaid`, and the same buyer then paid the second.
The other way round, a new order under a paid order's key was answered `paid`, though its memo and expiry differed.

**Cause.** A bill signs its expiry, which counts from the call. [Whole bills were compared](4505-one-name-for-two-orders.md), so the repeat was another order. And an order that was known only from its payment was compared by its amount alone.

**Fix.** An order is its name and its amount: `Bill::identity`, for the payee's takings and reports, the daemon's events, batches, and the payer's check.
A recalled order is repeated only by a call that agrees on whether it expires, and whose memo, if it has one, is a payment's.

**Not chosen.** Keeping open orders in the diary would not help an order whose page was lost with the machine.

**Test.** `a_restored_shop_that_repeats_an_order_is_paid_once`.

**Cost.** If a restored shop gives a forgotten, unpaid order's name and amount to a new order, the first payment for either pays it. That was so already for orders with no expiry.
