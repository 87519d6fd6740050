# Growing shelves with low tags hid the others from mates

Bug: towers, the last suspicion

A listing took the 128 lowest of the grown shelves. A relay that kept that many growing had mates hear of other records only in the hourly sweep.
Shelves that have grown are now all listed before any is listed again.

Test: `shelves_that_keep_growing_do_not_hide_anothers_growth`. Cost: up to twice as many names in memory for each mate.
