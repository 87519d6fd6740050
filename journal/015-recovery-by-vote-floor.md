# R17 without copying logs outside Raft

**Partly overturned** by [2170](2170-two-replicas-as-a-pair.md).

## Problem

R17 as first written keeps a restarted replica from voting or acknowledging until it *holds* the most
up-to-date of the other two logs. When all three restart, only one holds it, and one vote elects
nobody. Taken literally, the rule needs a second way to copy logs and snapshots, with no leader.

## Options

1. Copy from the best peer outside Raft. Not built: it repeats log matching, truncation and snapshots.
2. **Chosen.** Holding that log matters only in the test that a voter makes of a candidate. So the
   replica makes that test against the end of the log that it heard of, and does not stand itself.
   The holder is elected and sends the log by plain Raft. Acknowledgements are safe as soon as the
   highest term is taken, because they speak only of what is on the disk now.

The promise is the same: a replica with an empty disk and one that lagged wait for the third.

Two more things were needed:

- raft-rs never lowers what it believes a follower holds, and tells it to commit that far. Every
  message now names the sender's and the receiver's run. A new run resets the leader's record, and
  messages for an old run are dropped.
- `Committed` waits for the leader's own fsync, though the two followers are a majority. On paper: if
  the leader loses the entry in a crash and one follower loses its disk, that follower can hear from
  both others without hearing of the entry, and count as recovered while one copy is left.

## Evidence

The seeded test runs the real machine through 80 random faults a seed: power cuts of one or all, old
and empty disks (one at a time), one-way cuts, pauses, loss, reordering and late duplicates. It
checks that everything reported lies on one line of history, and that the group heals. 40,000 seeds
pass (about 14 ms each). They found no bug, so its power was checked by taking parts out:

| Taken out | Seeds of 100 that fail | Directed tests that fail |
| --- | --- | --- |
| All of R17 | 82 | both |
| The test of the candidate's log | 6 | the deposed leader's |
| Taking the highest term | **0** | the deposed leader's |
| Resetting the leader's record | 78 | none |

With R17 out, the failures were two leaders in one term and committed batches missing from a later
leader's state. Nothing caught the third row at first. The directed test now lets the emptied replica
hear the current leader before it is left with the stale one.

## Cost

A restart while another replica is down stops the group, even with a sound disk.
