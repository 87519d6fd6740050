# A restore in place redated a close

An independent test of restores found it (t3-record-4). A copy made its own row for a close before it read the diary, and the row kept that date.

A joined transfer now takes the earlier date and the revisions of the diary, as a payment does.

Test: `a_copy_from_before_a_close_is_restored_with_the_date_of_that_close`.
