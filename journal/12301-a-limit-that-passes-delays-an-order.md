# A limit that passes delays an order

**Found by** independent tests of the clients and of the limits, as c15 and s6. K75 was known.

**How it showed.** Of 65,536 rows, 2,500 to 6,200 were rejected as too many. A payroll that met the day's limit was rejected in part. Only `--resend` paid those rows, and it also pays refunded ones.

**Cause.** The wallet frees a place when a payment ends. Its relay does so once the diary has that end, and its peer has heard it. Every refusal of an offer ended the order.

**Fix.** `parts/payer/delays.rs` keeps such an order in the outbox. One refusal holds back all that would get the same: for a second if places are short, and for a minute at the day's limit. On a slow link, orders that are held back no longer go ahead of the pages that would free their places.

A single payment over the day's limit is still rejected, as its payer stands at a counter and will pay in another way. A batch's row waits, for three days in all, and its line says why. No sync waits for it.

**Not taken.** Counting alike at both ends is not enough, as the wallet cannot know what a peer has heard. Sending rejected rows at a plain repeat would pay rows that 0.9.0 had shown as failed, and that may have been paid in cash since.

**Cost.** A byte in each payment's record. While rows wait for the day, a daemon offers up to 500 of them each minute, and its relay counts those as rejections.

**Tests.** `passes/delays.rs`, and `rows_outwait_the_days_limit_and_no_changed_number_holds_them_up_after_a_restore`. The scripts of c15 and s6 pass.
