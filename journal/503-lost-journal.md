# A store without its empty journal

Bug: storage 7

With `0.jnl` left out of a copy, a store opened as sound, scans found nothing, and a compaction put old values over new ones.

fjall takes its next sequence number from the tables only while it replays a journal. With none it numbers from 0.

A start now makes the file if there is none, and `lock` too. The test of the kind removes every file and folder in turn. It found
one more: without `keyspaces/0`, fjall deletes all other keyspaces as unnamed, so nothing was left to set aside. That is now
refused as damage first.

Tests: `a_store_without_its_empty_journal_loses_no_later_write`, `a_lost_file_or_folder_is_damage_or_does_no_harm_…`. No cost.
