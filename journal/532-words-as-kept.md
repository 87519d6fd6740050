# The words, as people keep them

Bug: commands 17, and that part of K24

Words numbered 1 to 6 beside 7 to 12 "did not belong together", as their numbers were dropped. Four letters of each, bullets, zero-width
spaces and UTF-16 were refused too.

Numbers that count the words from 1 now give their order, and any others are dropped as before. The other four forms are read. The
checksum still guards each.

Tests: `words_are_read_in_columns_with_bullets_with_invisible_marks_and_by_four_letters`, `words_that_were_saved_as_utf_16_are_read`.
