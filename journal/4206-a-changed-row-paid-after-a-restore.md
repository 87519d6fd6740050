# A changed row was paid after a restore

An independent test of the daemon found CONN-3. A restored wallet with no office was given a paid batch with one worker's new invoice, and paid her again.
Only the office knew a batch's rows. Now the diary has their digest. If it has none, and some rows are used, the others are `unknown`. See [the design](4200-doubts-after-a-restore.md).
Test: `a_changed_batch_is_refused_with_no_office`.
