# A handover forgets a visit

Found by the simulator, with plain seed 100032377, the only one of its kind in 100,000. It fails on 0.6.1 too. Open.

The run ends with "relay-1 keeps record p" and "relay-1 keeps 1 closed channels". No money and no outcome is lost: the payer shows
its payment as rejected, sweeps the hold of 8, and its heir funds a channel with that coin. Every other check passes.

1. Relay 1 is retired, and closes over a hold that it has not saved. The payer hears `NeverSaved`, and moves to relay 0.
   It may not answer `OutcomeStored` until the hold is back.
2. Later its channel at relay 0 is closing, and it is told to hand over.
3. Its sweep of the old hold and its commitment confirm in one block. So one answer of the chain finishes the payment and ends the channel.
4. `take_turn` calls `finish_handover` before `advance`. With no channel left the wallet turns inert, and `advance` is skipped.
   That has `owe_visits`, which notes the relays of the payments that have finished in this turn.
5. The estate has neither the payment, which is over, nor a visit that is owed. The heir never dials relay 1.

That relay keeps the record and the channel, and counts an unfinished close, so it cannot be removed. It drops them after `BACKUP_BLOCKS`, 60 days,
as for a phone that never wakes ([630](630-a-relay-that-cannot-be-removed.md)). That bound is read from the code. A script that ran for 45 days' blocks still had both.

A likely fix is to call `owe_visits` before the wallet turns inert. It is untried. `owe_visit` needs coverage, and `finish_handover` also runs with none.

Tests, in `flows/departures.rs`, with a refunded hold: `an_heir_tells_the_old_relay_of_a_refund_that_came_with_the_handover` is expected to fail,
after it has checked the money and the outcome. Its control, `…_from_before_the_handover`, shows the refund first, and passes.
