# A takeover revived an old `leave`

Found by the tester of the clients, on real processes.

A file was handed over with a `leave` unfinished. Much later it was restored, and the restore was killed or met a full disk. Its repeat exited with 0, and sent the present balance, 899,300, to the old address.

**Cause.** The takeover stored the writer first, and forgot the address in a second transaction. The repeat saw a writer, and skipped both. `close --unchecked` on a copy never forgot it at all.

**Fix.** Both forget the address before the file can write. A cut between the two leaves a copy with no `leave`.

**Tests.** `a_takeover_that_is_cut_short_revives_no_old_leave`, `an_unchecked_close_of_a_copy_revives_no_old_leave`. The tester's 14 faults now send nothing.

**Costs.** After `close --unchecked` on a copy, a `leave` that was still meant must be given again.
