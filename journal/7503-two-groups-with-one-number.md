# Two copies of a plan added the same group

The rest of K26, from the list of known bugs. Each copy had added a group on other hosts, and had reached a host of its own. `deploy` and `fetch` refused both.

**Cause.** A merge required every tower to have the same address in both.

**Fix.** The towers have the same keys in both, and a group that is not open has no records. So its addresses give way.

**Test.** `a_fetch_settles_on_one_of_two_groups_with_the_same_number`.

**What is left.** Other pairs of changes are still refused. Two relays with one number may both have channels: `a_fetch_settles_on_one_of_two_relays_with_the_same_number`.
