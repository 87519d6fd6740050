# A silent relay hid lost pages

A known issue. A phone moved, its towers lost every page since, and its new relay was silent at the restore. An id that it had paid there was free.

**Fix.** The old relay's backup has the phone's signed record of the move. If the diary lacks that move, the wallet is in doubt until the new relay answers.

**Test.** `an_id_is_not_free_if_its_pages_are_lost_and_the_relay_with_their_bookmark_is_silent`, which failed before.
