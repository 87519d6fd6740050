# A table that stopped every start

Bug: P24

With a changed byte 10 from a table's end, or a table cut to 11 bytes, a replica or tower ended at every start with `Invalid
argument`, and never refilled.

fjall seeks to where a table's trailer says before it has checked anything, and an error of the system was not taken for damage.
It also reserves memory by an unchecked count there.

A start now reads each list of tables itself, and checks each listed table's trailer and contents against their checksum. Unlisted
tables may be torn, and are skipped. If fjall still fails with an error of the system, all tables are read whole, so that a bad
sector counts as damage too. Reading them whole at every start would keep a large tower from watching for too long.

Tests: `a_changed_byte_anywhere_in_any_file_is_damage_or_does_no_harm` and `a_file_of_another_length_…`, on both layouts of table.
On real nodes, `a_follower_whose_table_has_a_changed_or_lost_end_refills` and its like for a tower. No test has an unreadable sector.

It costs two small reads a table at a start, and ties `lists.rs` to the layout of fjall 3's files. A tower cannot salvage
a store that does not open, so it depends on its mates then.
