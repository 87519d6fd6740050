# A superseded file used its successor's event numbers

**Found by** an independent test of the clients.

**How it showed.** A firm restored on a spare, and later restored its first file in place. Four numbers then named other events than they had on the spare.

**Cause.** Events are numbered from the height of the last restore. A superseded file hears of the other copy's restore, and took that for its own.

**Fix.** A file that is read-only begins no era.

**Test.** `a_file_that_is_restored_in_place_uses_no_event_number_of_the_one_that_replaced_it`.
