# A compaction under way wrote over the list of tables

Bug: storage, the first suspicion; what [570](570-a-list-written-over.md) left

An fsync failed just after a save's list of tables had come into force. fjall did not know that, so a compaction that was already
merging wrote the same list again in place, and a second error or a kill then left a store that never opened.

Every change of a list now goes through one gate, which shuts for good once fjall may be wrong about the list in force. fjall's worker
is not started. A compaction must not keep saves out, so its filter leaves the gate for the merge, and enters again before the list
is written. That hook can return no error, so it unwinds. The same filter ends a compaction when its store is to be closed.
That proves and fixes the suspicion that a tower does not watch while a reopening waits for a rewrite.

Tests: `a_rewrite_under_way_when_a_save_fails_leaves_the_list_of_tables_whole`, `a_rewrite_that_is_halted_ends_at_once_and_changes_nothing`.
Cost: a save waits while a compaction writes its list, and the store leans on more of lsm-tree's hidden interface. No format changes.
