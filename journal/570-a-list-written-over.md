# A failed save wrote over the list of tables

Bug: storage, the first suspicion

An fsync failed just after a new list of tables had come into force. fjall did not know that it had, and its worker tried the flush again, writing
the same file in place. It was thought to need a power cut in those milliseconds. A second refused write is enough: the store then never opens
again, and a tower cannot salvage it.

A save now takes the flush lock first, and after a failure leaves the worker nothing to flush. Before each flush, rewrite and compaction step the store
also checks that the list in force is the one that fjall knows, and stops if it is not. The first version of that check read the file while a list was
being written, and passed.

Tests: `a_failed_save_leaves_the_list_of_tables_whole`, `a_save_after_a_failed_rewrite_leaves_the_list_of_tables_whole`. With the rig's errors aimed here,
400 lives ended as damage 3 times before and never after; with a second error, 13 times before and twice after.

Left: a compaction that is already under way, or that fjall's worker begins, cannot be stopped (`a_rewrite_under_way_when_a_save_fails_…`).
Cost: one small read for each flush and compaction step.
