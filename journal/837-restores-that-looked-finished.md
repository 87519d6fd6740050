# Restores that looked finished

Bug: part of K17, and a false statement of the manual

**An old directory.** A relay that a later directory added was asked only while another had yet to answer. A wallet that has ever been restored now asks each.

**A silent relay.** With the words alone the amount is unknown, so nothing can be shown as `stuck`. `sync` now does all that it can, and then fails with the relay's name,
until that answers or has ended. The test asked `is_synced`, which means "nothing more can be done now" and which `pay` waits for; it now asks what `sync` asks.

Tests: `a_restore_with_an_old_directory`, `a_restore_that_its_relay_has_not_answered`, and `a_sync_fails_until_a_restored_wallets_relay_has_answered`.
