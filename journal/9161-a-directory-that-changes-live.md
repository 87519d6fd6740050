# A directory that changes while the nodes run

## The problem

A node read the directory at its start. Raising one fee restarted 17 nodes in 33 s, and cutting it took 34 restarts. One tower with a broken disk made `deploy rotate` fail, so a stolen key could not be replaced during an incident.

## The design

Each server has one feed, which only ever moves to a later directory that follows its own. The feed looks at the file twice a second, and asks the chain at the start and every 30 s.

| Question | Choice | What was weighed |
| --- | --- | --- |
| Which changes does a leader apply in place? | Only those that nothing in its logic was made from: other relays' fees and orders, the authority, `later`, and a tower's key while the old one is still accepted. It loads again for all else. | The plan applied a relay's own fee and withdrawals in place. That needs a second way to tell connected phones, and to reserve the order's coin. A reload does both by code that every failover tests, and only that relay's phones dial again. |
| Who stores it at a relay? | The driver, under a prefix of its own, ahead of the first turn that uses it. | A part of the logic would have changed the course of every simulated run, and gained nothing. |
| How does a reload know that the store has every batch? | The last proposal is a mark with its own number. | Resigning is simpler, but costs an election and may move the lead. |
| Does a tower reopen its store? | No. It makes its desk and its mates anew if its own group is concerned, and otherwise closes only the links whose callers are now somebody else. | Reopening waits for the writer, so a hung disk would have stopped the watch. |
| How does a new link key arrive? | In a file that only the node's user can read. | A systemd credential is a copy from the start. The admin interface is plain HTTP, and only reads. Keys that come from the seed are worthless after a leak. |
| What if a replica lacks the key for the committed directory? | It votes and follows, stands last, and hands over if it wins all the same. | Resigning let the lowest index win again for ever. |
| May the old key be dropped while a node is silent? | Yes. | The plan kept that check, but it is the step that ends a theft. A node that was only cut off accepts the old key until it hears the chain. |

Relays reload half a second apart, not one in each block: with 100 relays that is 50 s, and not 200.

A rehearsal's nodes ran straight from the files that each command writes, so they would have taken a change before `apply`. They now read a copy that only `apply` makes.

## What stays

The chain's leader answers from its own host's file. If a host that missed a change leads the chain, a tower that missed it too waits for `deploy apply`. `status` shows the difference.
A new relay needs all its replicas before it first serves, so it cannot begin with one on a dead host.
The simulator still restarts its servers for a change. The towers' rule tests skip serials, and the relay's side is tested on real processes only.

## Tests

`one_apply_moves_a_tower_and_adds_a_relay` asserted the order of the restarts, and now asserts that there are none. Two tests that killed `rotate` and `withdraw` at a restart now kill them between signing and installing.
