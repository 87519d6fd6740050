# An id was paid twice after a group was lost

An independent test of the towers found T7. A wallet outlived the forced removal of its diary's group, and was then restored. It paid an old id again.
The wallet never wrote its ids again, and the restore did not notice that its diary lacked its first pages.
Now a missing page is a doubt, and a wallet writes all again once a group that it used is removed. See [the design](4200-doubts-after-a-restore.md).
Tests: `a_wallet_writes_its_history_again_once_its_group_is_removed` and `a_diary_that_has_lost_its_first_pages_is_in_doubt`.
