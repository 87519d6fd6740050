# A restore with a history forgot its suspect notes

A test of the restore's fixes sold in notes with no coverage, restored, made a backup, and restored again with `--history`. The sale's id was then paid again.
The second restore passed over the notes' lines, as the history had them, and so never judged them. It now judges every ended note that the diary tells of.
The test is the last part of `a_sale_that_only_the_lost_phone_knew_is_not_paid_again`.
