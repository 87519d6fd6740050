# A sync hung up before the renewal that it had announced

An independent test of the towers (T3, K124) gave all three towers older disks. Five syncs each said that the channel would be renewed, and exited with 0. No splice was made, and a breach went unpunished.

The wallet asked for the splice, but its test of being synced left that cause out, so it hung up first. A gap in the cover is now funding work, like every other cause for which the wallet asks for a splice.
Such a sync lasts two blocks longer, and exits with 1 if the splice cannot be made.

The test is `a_sync_that_finds_records_lost_ends_only_once_the_old_states_have`.
