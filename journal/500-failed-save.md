# A failed save did not stop writes

Bug: storage 12

`after_a_failed_save_nothing_is_acknowledged_and_all_can_still_be_read` failed in 7 runs of 30.

A save runs on its own thread, and only the next save looked at its result. A write was refused only if fjall's worker had
raced for the same flush and failed too. Nothing was lost, as the log kept those writes, but the manual says that the store stops.

Every use of the writer now looks at the last save's result first. The same test covers it. It costs one uncontended lock a write.
