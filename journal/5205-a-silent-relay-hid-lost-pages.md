# A silent relay hid lost pages

A known issue. A phone moved, its towers lost every page since, and its new relay was silent at the restore. An id that it had paid there was free.

**Fix.** A restore asks the diary's last relay for the phone's signed record of a move. If the diary lacks that move, the wallet is in doubt until the new relay answers.
It learns nothing if the old relay is gone, lies, answers only after the restore, or has a crowded bucket. Doubting every silent relay would stop all restored wallets whenever one relay is down.

**Test.** `an_id_is_not_free_if_its_pages_are_lost_and_the_relay_with_their_bookmark_is_silent`, which failed before.
