# Overlapping syncs stopped a daemon from collecting

An independent test of the clients found it, as a result of [4525](4525-a-sync-with-no-link.md). Each `sync` dropped the daemon's link, so at a round trip of 2 s and a sync every 3 s nothing was collected.
A sync now drops only a link that is up to date, and all that wait share one redial. Test: `syncs_that_overlap_do_not_keep_a_daemon_from_collecting`.
