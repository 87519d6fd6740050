# A new leader forgot that a group had old disks

From the list of known issues. After all the towers of a group got old disks, `status` said that all was well once the relay had a new leader.

**Cause.** The finding was only in the leader's memory.

**Fix.** The relay stores it, in a table that is written only after a loss. The report ends once a tower on a new link has the sampled channel's records again, or after 30 days, or when the group is retired.
Records that the channel has uploaded through its relay since do not count. A group that began empty is still judged by its towers' greetings.

**Tests.** `towers_that_all_get_old_disks_are_still_reported_after_a_restart`, `towers_that_all_got_old_disks_are_reported_until_one_has_its_latest_back`, `later_records_do_not_hide_that_all_towers_got_old_disks`.

**Cost.** A restart no longer clears a needless report. If the sampled channel has outgrown what was lost, a disk that comes back proves nothing, and the report lasts its 30 days.

**What is left.** The sample is not stored, so a relay that restarts with the towers does not notice: `towers_that_all_get_old_disks_while_their_relay_is_stopped_are_noticed`. Phones still do.
