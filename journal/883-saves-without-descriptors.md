# A save that found no descriptors failed the store

Bug: transport 1; what [497](497-a-tower-out-of-descriptors.md) left

A tower then answered `Full` for a minute. Now a save that is due is put off while no descriptors are free, and one that has begun, or a
compaction, waits and tries again. The log's files are open already, so writes go on until eight saves are due.

The first version failed its test in most runs. fjall opens two files *after* it has put a new list of tables in force, and an error there shut
the [gate](880-a-gate-for-lists-of-tables.md). A want of descriptors says nothing against the disk, so the store now puts the earlier list back
in force, and tries again.

Tests: `a_tower_that_is_out_of_descriptors_goes_on_acknowledging_past_a_save`, `a_save_that_runs_out_of_descriptors_in_a_new_list_of_tables_goes_on`,
`a_list_of_tables_that_was_taken_back_leaves_a_store_that_opens`.
Cost: meanwhile a tower holds up to 216 MiB of changes in memory, and a replica 72.
