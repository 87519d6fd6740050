# A renewed order waited for its page

The fix of [10407](10407-a-short-wake-ate-the-time-to-collect.md) was held back, as it missed the 30 s for saving on slow links.

**The cause** was not its round trips. An order is offered again only once the diary has withdrawn its line, and a slow link carries no page while other payments wait, and then one page in each round trip.
In seed 1000000000008 the hold was safely back within 12 s of the wake, and the payment was saved 75 s after it.

**The fix** has three parts.

1. If no page has had the line, there is nothing to withdraw. The wallet strikes its entries, and offers the order as soon as towers cover the hold's return. That is the usual case, as the relay's word comes with the update that would first tell of the payment.
2. Otherwise a slow link carries the withdrawals in a short page, ahead of the others, as it does deliveries. That page has a later number than any with the old terms, so it stands whichever of those a restore finds.
3. A relay leaves a hold that the phone's guess of the next update lacks for the update after it. So the guess now returns the holds that the phone has called off as late. Without that, seed 1000000000004 missed by a second.

Seeds with a payment that is unsaved after 30 s, of 120 slow ones from 2,000,000,000,000 on:

| | Seeds |
| --- | --- |
| Before 10407, which saved such payments with too little time or rejected them | 0 |
| 10407 alone | 4 |
| With the first part | 1 |
| With the first two | 0 |
| With all three | 0, and none of 40 more |

A renewal still takes six or seven round trips, so at 3 s and behind claims it has little time to spare.

**Not built.** One update could return the old hold and add the new, which would save two or three round trips. But the wallet would then have two records for one id, and a restore would have to tell them apart.

**Test.** `on_a_slow_link_the_order_does_not_wait_behind_other_payments`, which also restores the payer afterwards.
