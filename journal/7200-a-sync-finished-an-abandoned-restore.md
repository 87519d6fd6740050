# A sync finished an abandoned restore

An independent test of restores found it ([6607](6607-an-order-finished-an-abandoned-restore.md)). A restore reached no relay, and the words were restored on another phone. A later `sync` of the first file turned the phone in use read-only.

**Cause.** A restore outbid every generation that it met, as it could not tell one from before its user asked from a later one.

**Fix.** An unfinished restore stores when it was asked for. A generation has its block and its phone's clock. If both put it after that time, the restore gives way before it takes in the diary, and its file is `superseded`. The blocks alone would mislead after the chain has stalled, and the clocks alone if one is wrong. `restore` and `take_over` set the time afresh, so they still go through.

**Left.** The restore still takes over if the two clocks disagree by more than the time between the steps, or if it has had no generation yet and no tower shows it the other's pages.

**Tests.** `a_sync_does_not_finish_a_restore_that_was_abandoned_before_another`, and `copies::abandoned`.
