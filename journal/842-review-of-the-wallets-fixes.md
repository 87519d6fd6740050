# Review of the wallet's fixes

Reviewed: journals 830 to 841, and the wallet against the three rules of its second review. The bugs are in 843 to 849, and 895.

**Changed tests.** The receipt of 0.3.0 names no amount, so believing it let a larger letter be shown. The reversed test demands the money and refuses the letter.
The silent relay's test asks `lasting_obstacle`, and a test of the command shows that `sync` fails on it. Both stand.

**Panics.** Every server runs in `tallyfern`, which sets its hook first. The relay's hook ends in that one, and the compactor's `catch_unwind` is never reached there.
`a_panic_in_one_thread_ends_the_process` now tests the hook. A program of one's own that runs a node must set such a hook too.

**The rules, by reading.** Each step that begins an update passes `may_sign`. Preimages leave by `preimages_of`, or have been on chain already.
Waits with no bound of the phone's were left in `sync`: 845 and 846. One hole in receipts is a known issue: after a penalty any receipt counts,
as no state of the phone's is on chain to compare it with, so a payment that was handed back can show as received.

**Dismissed, by reading: one large hold pays for the split.** It does. But the fee grows by 43 with each hold, holds under 43 must pay their part between them, and a larger
one costs its payer at least 43 to leave lying or to sweep. So it costs the payer what it costs the relay.

**Not reproduced.** A restore in mid-splice refunded no hold early in 32 orders of events: `a_restore_in_mid_splice_refunds_no_hold`.
