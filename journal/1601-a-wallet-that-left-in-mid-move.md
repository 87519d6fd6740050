# A wallet that leaves in mid-move cannot be paid

Found by a tester of the wallet's fixes (fixes2-1), on real processes, 3 times in 3. **Partly fixed.**

The wallet had turned to another relay, and a `leave` called off the channel there. Payments were then saved at the old relay, its syncs succeeded, and the payers were refunded at the expiry.

**Cause.** Only a channel tells of a move. The wallet asks only the new relay, and mends that by itself only once the old one has ended.

**Fix.** It shows no invoice until it has a channel. Since [1561](1561-an-invoice-in-mid-move.md) a fresh one had held its payer's money too. Printed ones still do, until a `deposit`.

**Rejected, by reading.** Opening a channel only to tell of the move: it spends fees unasked, and holds up a `leave` while relays are down, which is how the wallet got there.
Going back to the old relay: the move may have been stored with its answer lost, and that relay may be dead or a cheat.

**Tests.** `left_in_mid_move_shows_no_invoice`, which failed before. `has_left_in_mid_move_is_paid` is expected to fail.

**Cost.** A wallet whose move was stored, and which never heard so, withholds an invoice that would work.

## The refusal went too far

Its tester found a wallet that was restored while its relay was down, and left before that was back. It was refused its invoice, though it could be paid: the late backup became its last channel.
The last channel that the wallet opened itself now counts. **Test.** `leaves_before_its_old_relay_is_back_keeps_its_invoice`, which failed before.
