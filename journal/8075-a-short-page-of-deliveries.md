# A short page of deliveries

**Problem.** 8071 left one escape. On a slow and busy link with 64 entries unwritten, a payer showed *delivered* with no page.
If the phone was lost then, a lying relay could have the restored wallet hand out a refund token. Without the escape, the tests of 250 and 500 outcomes
missed promise 3: a delivery's entry has its preimage, so 500 of them need about 20 s of a link of 8 kbit/s, and they waited for the outcomes' portions too.

**Rule.** The escape is deleted. With such a backlog the wallet first seals a page that has only runs of payment numbers, each with its height.
That page alone does not wait for a busy link. Once towers have it, the wallet shows those deliveries. The full entries follow as before.

- A number is named only if towers have that payment's terms. Any other delivery waits for its full page, or for its hold to go.
- One short page is on its way at a time. It goes before earlier unstored pages, and then says so, as a channel's page does.
- A restore that has only the short page has the line as delivered with no preimage. It needs none: it signs no update, and leaves the hold to the relay.
  An open delivery must still have its preimage.

**Not chosen.** The preimage could be in a payment's first entry, but each payment would then pay 32 bytes at every tower for this rare case.
Showing *delivered* only when the hold is gone is safe, but misses promise 3.

**Tests.** `a_restore_knows_each_delivery_that_a_narrow_link_has_shown` and `a_short_page_that_is_lost_shows_nothing_and_is_sent_again_after_a_restart`.
The tests of 250 and 500 outcomes are unchanged.

`a_diary_that_comes_late_brings_back_each_sales_id_memo_and_date_once` waited for *delivered* while every tower was silent, which the rule now forbids.
It waits for the relay's backup and the close's payout instead, asserts that nothing is *delivered* yet, and waits for that once the towers are back.
