# Received before it was buried

Bug: K18, its first half

A payee claimed on chain while its relay and towers had lost the chain, and showed `received` two blocks later. A deep reorg dropped the claim as it slept, and the
relay timed the lock out.

With no verdict, a claim is now shown as received only at 100 blocks deep. Its close is followed until then, and each look at the chain decides afresh, so nothing new is
stored. A claim that a reorg has given to the timeout ends as *lapsed*. A verdict shows it at once, as before.

The first try also kept a superseded phone waiting, for a verdict that goes to its successor. That one now ends the payment as *elsewhere*.

Cost: while its relay is out, a payee that has claimed on chain shows *pending* for 100 blocks, and cannot spend that money. Three tests of undone claims waited for `received` to set
their scene. They now wait for the payout, and check `received` at their end.

Not done: amends that take over 130 blocks still end as *elsewhere*.

Tests: `a_claim_with_no_verdict_is_not_shown_as_received_while_a_reorg_can_drop_it`, `…_is_received_once_it_is_buried_across_sleeps_and_restarts`,
`…_is_received_once_by_a_restore_before_it_is_buried`.
