# A tower did not catch up past a quota

Left by 6453, which an independent test found. Past a quota for records, or the disk's for diaries, a tower that had missed something never caught up, and `start`, `restart` and `replace-site` waited for it.

**Cause.** Phones' uploads went on into the reserves and grants, but those copies stopped at the quota.

**Fix.** One rule covers copied records and pages. They may pass a relay's quota by its reserve and grants, and the disk's by all reserves, which is a quarter. They take nothing from the tower's own reserve.
A claim record that a mate offers stays within the quotas, as before.

**Tests.** `a_mate_catches_up_past_a_quota_for_records`, `a_mate_catches_up_past_the_disks_quota_for_diaries`, `copies_pass_the_disks_quota_by_a_quarter_at_most`.

**Cost.** One mate's junk can take 1.56 times `max_disk_mib`, where it took 1.25. With every reserve and grant full too, a tower stores 2.13 times, where it stored 1.81. That is more than a disk with the default quota has.

**What is left.** Copies do not pass the disk's quota by the grants too, as one mate could then fill 90% of such a disk. `a_mate_catches_up_with_grants_that_are_over_a_quarter` is the open test.
