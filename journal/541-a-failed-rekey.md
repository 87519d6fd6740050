# A `rekey` that failed had changed the key

Bug: commands 11

With 48 to 96 KiB free, the change was committed and the wipe after it failed. The error named only the full disk, so a user would keep the
wrong key. It now says that the key has changed, and that the next opening finishes the wipe. Reporting success would hide that the old key still
opens a freed page.

Test: `a_rekey_that_fails_has_kept_the_old_key_or_says_that_it_has_not`.
