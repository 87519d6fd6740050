# Only a repayment ends a debt

A *debt* is a claimed payment that was refunded in its relay's outage. Fault runs on real processes found three ways in which a restore lost or misnamed one (N1, N2 and N8).

## A state's number counts in one channel (N1)

The payee heard of the refund during a handover, so her last page said "the money is in state 2" of the old channel. The restore took the splice from the relay's backup, and wrote it to its own volume.
When it read the diary later, the old line led to the splice, and "state 2" replaced the backup's "state 0". The splice closed in state 0, so the debt was unprovable and was dropped.

0.8.0 had a special case for this, but only for a pending payment. It is replaced by two rules:

- A volume counts states in the last channel that it has as funded. If the wallet follows a later one, the record starts again at state 0, as it does in a wallet that sees the splice itself. That also holds for a returned hold.
- Two records of one channel each prove some states, and the joined record keeps both.

`Unprovable` now ends a debt only once the towers and the relays have answered. Until then the money is held back, for at most the 30 days that a missing token has.

The simulator showed the bug only once the relay had forgotten the spliced channel, and the first wake ended before the next channel could repay.

## A read-only file finished its debts (N2)

A superseded file finished all its payments, and a finished lapse reads as a repaid one.

The review proposed to discard a file's record whenever the diary has the payment. That was not built, for two reasons:

- It does nothing while the towers are out of reach. The file's "repaid" then hides the backup's claim, and `leave` sends the money. The new test has that case.
- The diary is taken in more than once, and without the wallet's own volume. So it would need a way to tell a repayment of this very restore from a guess of the old file.

Instead the file makes no guess: its debts stay open, and a restore judges them like those of any other file. A backup of the history leaves open payments out already.
A file that 0.8.0 had already superseded and finished is not mended. A restore into a new file hands that debt back.

## A repaid debt was `elsewhere` (N8)

`doubt_second_lapses` took the diary's lapse for the timeout of a second lock. A lock that times out has paid nothing, so it now leaves a settled lapse alone.

The old file had also booked the unproved claim as a gain of its close, and no later fact took that back. A read-only file now counts it with the rest that it leaves to the other phone, on the line that a restore removes.

**Tests.** `expiries::debts::other_phones`.
