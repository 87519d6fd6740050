# A tower could not read a store that fjall does not open

Bug: storage 2 and 6; what [495](495-a-tower-whose-fsyncs-fail.md) left

fjall syncs as it opens, and needs every table. So a tower did not start while every fsync failed, or on a disk that had filled just after
it had set a store aside. And one cut table cost a lone tower all its records.

`Remains` reads the tables that are whole, and the log, with lsm-tree alone, and writes nothing. A tower watches and salvages from it when
fjall refuses. A store that is not there is empty, so the tower starts, and looks breaches up in the damaged one.

Tests: `a_tower_that_starts_while_every_fsync_fails_watches`, `a_tower_whose_disk_fills_just_after_it_has_set_its_store_aside_watches`,
`a_store_with_one_cut_table_is_salvaged_without_a_mate`, `a_breach_is_punished_from_a_store_that_has_lost_a_table_of_other_records`,
`a_cut_or_lost_file_costs_only_what_no_other_file_holds`.

Cost: a lost table takes its changes with it, so a salvage may bring back records that had been deleted. `Remains` cannot read the
journal of a folder that no release since 0.4.0 has written to.
