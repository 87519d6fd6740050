# A cancelled row was paid after a restore

An independent test of restores found it (t3-record-7). `cancel` of a row that had never been offered exited with 0 and stored no page. A restored wallet then took the row for unsent, and paid it with its batch.

A plain sync in `cancel` would be wrong: it sends the rest of the outbox, which the user may be about to cancel too. So `Phone::store_pages` goes online with no relay, and gives the pages to towers directly.
For a row, `cancel` succeeds only once they are stored, as a batch must be repeated whole. For another payment it tries for 4 s, as only its user can give that order again.

Test: `a_row_is_cancelled_only_once_a_restore_would_know_it`. Cost: with no coverage, the cancel of a row exits with 1, and another cancel can take 4 s.
