# Moving a replica, going on from one disk, and far leaders

## A move

To replace a replica, an operator had to be sure that the old machine would never run again. Two machines with one index are two voters in one place.

Each index now has a seat number, from which its link key is derived. A move raises it, so the others no longer link to the old machine.
The seats are in the configs, and the mates restart in turn to read them. A mark in the log would spare those restarts, but a replica with an emptied store has no log to read it from, and the addresses need a restart anyway.
`deploy move-replica` is refused unless all the mates are sound, as the move itself empties a disk.

## The last disk

The way on from two lost stores was an empty file in a data folder, which a tester did not find. `deploy recover` and `relays recover` make that file, after saying where the last store ends.

## A leader that is far away

A leader's commit waits for the round trip to a majority, which fitness did not count. Followers exchange nothing with each other, so none knew whether it was better placed.
Each replica now pings the others every 40 ticks. It takes the lesser of the last two trips, and counts short ones as none, so that one stall moves no lead.

The pings changed the course of the seeded runs, and `a_slow_heir_that_has_needed_a_snapshot_catches_up_and_takes_over` then failed at one of its 40 seeds. It fails at 3 of 400 with them, and at 3 of 400 without. [9420](9420-checking-four-replicas.md) has the cause, and replaces the rule for distances.
