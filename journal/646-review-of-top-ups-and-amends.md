# An independent review of the bounds on top-ups, loans and small holds

Bug: relay-1 8, 9, 11; K21 (581 to 584)

**Broke, and open.** The bound on top-ups ([584](584-made-up-letters-and-top-ups.md)) can be turned on an honest peer. One of its phones pays strangers, who ask for their top-ups and never sign.
The payments are refunded, and nothing is lent. But a splice that the relay has signed can still confirm, so each stays counted, for good. After 14 the peer's bound is used up, and a merchant gets
no room, though the relay has 4,297,373 free (`unsigned_top_ups_for_refunded_payments_do_not_keep_a_merchant_from_its_room`). It passes with the bound taken out. Forgetting abandoned
splices was not tried: their owners could confirm them all later. The relay would have to spend their coins first. Before the bound, the same strangers could take the funds themselves, by signing.

**Not that bound's fault, and open.** Ten merchants that wake at once, each needing room for the largest payment that their trunk carries, take 40 s
(`ten_merchants_that_each_need_room_for_the_largest_payment_are_paid_in_time`). It fails with the bound taken out too. The room comes in time. The payer's relay then refuses the releases until it has a trunk that fits them, and that was not traced to its end.

**Held.** The same merchants, with the same takings in ten payments each, are paid in time, though together they need over a quarter of the funds
(`merchants_that_need_more_room_together_than_a_quarter_of_the_funds_are_paid_in_time`).

**Only read.** Any claim clears the count, even if the payee pays the money straight back. So a liar with a little real money can clear it for the price of the fees, and keep the room.
A take-back does not clear it. The relay's rule on small holds is the wallet's own. Amends that spend a coin of the funding keep track of their change. A returning phone is refused only where a new one would long have been.

**Taken out, and their tests failed:** the bound on top-ups (both tests), the bound on returning phones, the refusal of small holds, the funding's coin in amends, and the bound on a split's child.

**Changed test.** `a_split_of_tiny_holds_costs_the_relay_no_more_than_its_reserve` had to change, as its holds are now refused. It keeps its assertion, and loses 2,593,838 without the bound that it tests.
So it is as strict. Nothing tests holds of 1 that a channel of 0.4.0 already has, which take the same path.

A first version of the merchants' tests failed for the wrong reason: its payments were over the trunk's limit. They now check that none is rejected.
