# A refund that stayed `sending` once its retired relay was gone

Bug: wallet-2 11

A payer slept until its retired relay was removed. Its hold came back on chain, and 61 days later still showed as sending.

**Cause.** Only abandoned relays were given up.

**Fix.** A retired relay is given up 60 days after the channel's close, once it has been tried in that coverage. The payment ends as *elsewhere*.

**Test.** `a_hold_that_came_back_on_chain_ends_though_its_retired_relay_is_gone`, which now runs in CI.

**Cost.** None.
