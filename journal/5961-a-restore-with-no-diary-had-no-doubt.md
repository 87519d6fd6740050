# A restore with no diary had no doubt

An independent test of restores lost a phone of 0.6.2 before its upgrade. The restored wallet paid one of its ids again (c2-restore-6, K107).

**Cause.** An upgraded wallet's diary need not name its old channels, so a channel from before 0.7.0 never raised a doubt, even with no diary at all.

**Fix.** If a relay shows a channel or an index that the file does not know, some page must be older than the restore. With none, the wallet has the doubt `NoDiary`, and its assurance passes that on to later restores.
It is apart from `LostPages`, which would also excuse the wallet's debts.
An upgraded file writes its first page before its ids, so its own assurance raises the same doubt until it has told them all.

**Cost.** The ids are gone, so such a wallet needs `allow-orders` from then on. An assurance has one more field.

**Tests.** `a_phone_that_is_lost_at_any_page_of_its_first_sync_leaves_no_paid_id_free`, `a_phone_that_was_lost_before_it_had_a_diary_pays_no_id_again`, `used_words_are_in_doubt_until_a_page_from_before_the_restore_is_found`.
