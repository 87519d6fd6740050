# Lost notes were brought forward

An independent test of restores found it (t3-record-8). While the balance counts notes that are too small to take, their close shows a gain. After a restore, their end was brought forward, and the gain stayed.

The close now gives its gain up first.

Test: `small_notes_that_a_restored_close_loses_are_not_brought_forward`.
