# A waiver was forgotten at the next wake

An independent review of journal 5507 found it. A wallet remembered its waiver for one wake, and waived one block past the cutoff.
If a later wake saw a lower height, the wallet opened the same lock. Its relay could then have had both the preimages and the lock.

**Fix.** The channel's record notes the waiver before it leaves, and the wallet never opens that channel's locks afterwards. It waives only once the grace has passed too, as a restored copy lacks that record.
A buried commitment is no longer a reason to waive. Towers take its record however old it is, so the test of that case, `is_waived_long_before_its_cutoff`, had no waiver in it, and is replaced.

**Cost.** One byte in a channel's record. After an early close, a payee that wakes just past the cutoff waits up to 25 blocks.

Tests: `a_waived_lock_is_not_opened_at_a_later_wake`, `is_opened_before_its_cutoff_and_waived_only_well_after_it`.
`is_never_waived` now asserts that the lock is published, and restores an earlier file too. It fails without the check of the reveal, and without that of the restore.
