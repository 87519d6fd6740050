# A tower that hung, or had yet to salvage, was called well

Bug: new, in the review of [782](782-one-judgement-of-health.md) and [882](882-reading-without-fjall.md)

| Showed | Fix | Test |
| --- | --- | --- |
| On a hung disk a tower kept its links, acknowledged nothing, and was healthy in every view | A write that has taken 5 s makes it unwritable in its status | `a_tower_whose_disk_hangs_is_not_healthy` |
| A tower with no sound mate was healthy while its records were only in `damaged-N`. Its heirs copied the empty new store, and `remove-group` went through | Its status says that it is salvaging. That fails `/health`, and the removal even with `--force` | `a_tower_that_has_yet_to_salvage` |

Cost: a rolling restart waits for a salvage, as it does for a refill.
