# Named layouts, and one break of the wire

## The problem

A reader found a stored value's layout by subtracting from the current version: one less meant 0.7.0, and two less 0.6.2.
Raising a relay's records from 3 to 4 would have read 0.8.0's as 0.7.0's, and refused 0.6.2's. No test would have seen the first, as 0.8.0 had left no fixture.

## What was chosen

`upgrade::Format` lists each version with its layout, and the version that is written is the last in the list. So there is no number to raise apart from the list,
and its constructor fails the build on a gap, or on two current versions. A test of the same rule would have had to know every format.

Every format that this release might change was raised once, at its start. A needless raise costs nothing, as 0.8.0 refuses the new account anyway.
A missed one reads old bytes as new. The diary's page was raised too, so its entries can gain fields, and it has one list again.

The protocol's version went from 7 to 8. The other way was a feature bit and a wrapped message for each of this release's changes, with both behaviours kept and tested.

## What an old app sees

Tried with the real 0.8.0 program, on a deployment that it had made, with three payments held across two relays:

| The old app | Result |
| --- | --- |
| `sync` | Fails in 4 s: "no answer from relay-0 (the peer speaks protocol version 8, and this program version 7)" |
| `pay` | The order stays in the outbox, with the same words |
| `close` | It closes alone, through the chain, whose protocol has not changed |

Those words name the cause, but do not say "update". To make 0.8.0 say *update needed*, a relay would have to finish a version 7 handshake, and send a directory in version 7's messages.
That keeps the old codec alive for one sentence, so it was not built. From this release on, the same error says which side needs the update.

`deploy` used to allow a rolling upgrade from 0.7.0, with a special case for its followers. Now `apply`, `restart` and a rehearsal's `start` refuse while any earlier release runs, and that case is gone.
Its test, `no_host_is_upgraded_alone_while_a_replica_of_0_7_0_runs_on_another`, became `no_host_is_upgraded_and_no_node_restarted_while_a_replica_of_0_8_0_runs`.
