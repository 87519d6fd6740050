# A failed id had no page, and paid after a restore

**Found by** an independent check of clients' records. An order was rejected while its file was read-only. The file was restored in place and synced, and a later restore from the words paid that id.
So did a cancel that a restore knew only from a backup of the history.

**Cause.** A line goes into the diary in the turn in which it ends. A read-only file keeps no diary then, and a backup's lines have ended before.

**Fix.** A restore that begins with a history tells the diary all its ids, as each chapter does. That takes up to 11 bytes for each id, after all other pages.

**Tests.** `a_restore_knows_an_id_that_was_rejected_while_its_file_was_read_only`, and the one after it.
