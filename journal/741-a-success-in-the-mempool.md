# A success that was in the mempool delivers its payment

Bug: transactions 2, for trunk locks

**How it showed.** On a ledger that forgets, a peer replaced each timeout by its success and took that out again, until the payer was refunded. It then took the lock.

**Fix.** To push a timeout out, the success must enter the mempool, and so show its preimage. The chain keeps what such spends have shown, as a reader of a
Bitcoin node's feed can. The relay asks for that whenever it offers a timeout, and delivers the payment if the timeout has missed two blocks (R3). No rule of the mempool changes.

**What the first design missed.** Timeouts share a transaction, so a lock of 1 could cycle its large neighbour out. Once a lock has been shown, its neighbours go only alone.
Delivering at once charged a payer whose timeout went on to win. Splitting a group whose locks were all shown stopped the buy-out of their shared pin.

**Not chosen.** Bidding a large part of the lock: a cheat that gives up must do so two blocks before the expiry, so the second bid would have to be the whole lock.
Any missed block would then burn it. Whole signatures cannot be bounded, as a cheat picks the locks' sizes.

**Tests.** `on_a_ledger_that_forgets::a_peer_`, four.

**Costs.** One more request after a broadcast with timeouts, and up to about 45 MB at the chain.

**Left.** Among many mempools, a cheat can show its success to miners and keep it from the relay's node. If fees rise just after a group was offered, that group can hold back
its own locks' single timeouts. Neither has a test.
