# No tower caught up once a relay's diaries were past their quota

An independent test found it (c3-servers-2), as a regression of 6200. A tower that missed one payment never caught up, `restart` failed, and `status` named no quota.

**Cause.** Phones' pages went on into the reserve and the grants, but copies stopped at the quota. Nothing reported the quotas for diaries.

**Fix.** Copied pages may pass a relay's quota by as much as a reserve and all grants hold. They take nothing from the tower's own reserve, and stay within the disk's quota, so the bound on its disk is unchanged.
`status` and `TowerQuotaFilling` warn at 80% of a quota for diaries too.

**Test.** `a_mate_catches_up_with_pages_in_a_relays_reserve_and_keeps_its_own_reserve`.

**What is left.** Past a quota for records, or the disk's for diaries, a tower catches up only once the operator raises it.
