# An old phone's statement goes below zero

An independent check of clients' records restored a replaced file, whose statement then counted its whole balance out and in again (R7). The `elsewhere` line that gave the money up stayed beside the other phone's lines.

That line is now taken back when the file can write again, with its revisions. Past statements of that file change, as they gain the other phone's lines.

**Test.** `a_replaced_file_that_is_restored_has_given_nothing_away`.
