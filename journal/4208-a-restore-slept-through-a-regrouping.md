# A restore slept through a regrouping

An independent test of the core found it. A restore heard from a new, empty group and lost coverage. The old group was then copied into that one and removed.
The restore never asked the heir again, ended with no history, and paid an old id again.
Now a group's removal makes a restore ask every tower afresh, for the pages that it lacks.
Test: `a_restore_that_sleeps_through_a_groups_removal_asks_its_heir_again`.
