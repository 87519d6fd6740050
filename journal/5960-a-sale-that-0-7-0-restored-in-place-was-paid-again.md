# A sale that 0.7.0 restored in place was paid again

An independent test of restores paid a sale in notes with 0.7.0, restored another file and then the first in place, upgraded it, and restored from the words. The sale's id then paid again (c2-restore-7).

**Cause.** 0.7.0 gave the sale's record the id of its note, and wrote that into the diary. Only the row's `order_id` kept the order's id. As the diary told of a sale, the note raised no doubt.

**Fix.** When a file or an estate that 0.7.0 has restored is upgraded, each row's id that differs from its record's goes into the diary and among the past ids. That costs one lookup for each line, once.
A file that is lost before its upgrade takes such an id with it: a note's id is random, so the diary does not show that it is the wrong one.

**Test.** `the_id_of_a_sale_that_0_7_0_renamed_goes_into_the_diary_at_the_upgrade`.
