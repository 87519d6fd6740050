# Two empty replicas followed a third that lagged

Bug: K20, the replicas' half

With two disks lost, the empty replicas took each other's word, and went on from the third. If that one had lagged, payments that
had been acknowledged were lost, with no warning.

Blank replicas believed each other so that a new group could begin. Now they do so only if all three logs are empty. Otherwise
they wait, until the operator makes the file `go-on` beside one of them.

That rule alone can hang a first start: one replica leads and has an entry, and the two others die before they store it. So a
replica that has stored a term or a vote is not blank, even with no log. But then an emptied replica would pass for a witness
after one restart, as it already did once it had a single entry. So it stores a key that says that it was emptied, and has
recovered only when that key's deletion is on the disk.

Tests, in `simulated/damage.rs`: `a_replica_that_lagged_does_not_lead_two_emptied_ones_…`, `an_emptied_replica_that_restarts_…`,
`the_operators_word_…`, `a_new_group_forms_whichever_replicas_die_at_whichever_write`. On real processes, `with_two_stores_emptied_…`,
which used to expect the opposite.

It costs availability: two lost disks now stop a relay until its operator acts. A refill takes one more fsync. It cannot help if
the third log is empty too, or if one of the two has an old disk and not an empty one.
