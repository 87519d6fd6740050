# A wallet that had left was never settled

**Found** by reading, after debts began to outlive their channel (K5, journal 4406).

**Cause.** A payee that has left can learn that a payment was refunded. It has no channel in which to hand it back, yet `is_settled` counted the debt as unfinished work. A `sync` at a retired relay waits for that.

**Fix.** With no channel, a debt is no unfinished work. The wallet keeps it for its next channel.

**Test.** `a_debt_is_no_unfinished_work_for_a_wallet_that_has_left`.

**Still open.** If it never opens a channel, it keeps the money: `a_payee_that_has_left_does_not_keep_a_refunded_payment`.
