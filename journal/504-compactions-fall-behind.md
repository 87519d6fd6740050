# A growing store stopped taking writes

Bug: storage 1

A tower stopped acknowledging at 4 to 7 GB, with no fault, and again after each restart.

fjall makes one compaction step for each flush. A large store needs several, so the deeper levels outscored the first, which
reached 37 runs. A save then waited for a step before the flush that would have asked for it.

Each store now has a thread that makes steps after every save until the strategy has none. Making them only once a save waits
also ends the hang, but lets the levels grow far out of shape first. If a save waits and the strategy finds no step, the thread
rewrites the keyspace.

Tests: `a_towers_store_goes_on_taking_records_as_it_grows`, with every size divided by 1,024, which stopped at what is 50 million
records; and `writes_that_outrun_the_compactions_wait_and_go_on`.

It costs a thread, and a large store now does the compactions that it had been putting off. That was not measured at full size.
