# A snapshot drowned in its repeats

Found by a tester of the core, on real processes.

**How it showed.** At 3 Mbit/s an emptied replica never refilled, though its leader sent it 40 MB for a state of 3.5.

**Cause.** A chunk was sent again each second. Each then waited behind more copies than the last, until the transfer was given up at 10 s.

**Fix.** A chunk is sent again after twice what the last one took, between 1 and 5 s.

**Test.** `an_emptied_replica_refills_over_a_narrow_link`. Its first draft passed without the fix, as its state had too few chunks. The tester's replica now refills in 11 s.

**Still open.** Under about 1.5 Mbit/s the first chunk's copies alone use up the second's 10 s (`refills_at_one_megabit`). The first must be repeated soon, as a replica that has just started drops it.

**Costs.** A chunk that is lost after a slow one waits up to 5 s, not 1.
