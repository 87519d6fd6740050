# A tower vouched for a record whose fsync had failed

Bug: storage 5, on a disk that is too full to overwrite a block

Such a store opens only for reading, as its last record cannot be made sure of. The tower was not told. A repeat of that upload needed no write, so it was
answered `Good`, and a power cut could then lose it.

The tower now takes such a store for a failed disk: it watches, and answers `Full`.

Test: `a_tower_that_starts_on_a_full_disk_does_not_vouch_for_a_record_whose_fsync_failed`. Cost: on such a disk a start opens the store twice.
