# A daemon that was polled stood still

**Found by** an independent test of the clients.

**How it showed.** A wallet that had left ran `serve`, 300 ms from the chain. A till asked for the balance five times a second. An order stayed unpaid until the calls stopped.

**Cause.** The daemon drops the wallet's step whenever a call comes. A wallet with no channel first looks for coins at its address, and that question began afresh each time.

**Fix.** The question is a task that outlives the step. It is dropped once it is no longer the next errand, so no stale answer is taken.

**Test.** `a_wallet_that_has_left_finds_its_coins_though_each_of_its_steps_is_dropped`.
