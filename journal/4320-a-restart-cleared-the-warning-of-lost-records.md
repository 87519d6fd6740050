# A restart cleared the warning of lost records

- **Found.** By an independent test of the dashboard (DASH-7).
- **Cause.** The leader that found a group emptied deleted the evidence.
- **Fix.** The evidence stays, so each new leader finds the loss again. It ends when a tower has its records back, or after 30 days, by when the phones in use have renewed their channels. Towers that all have old disks are still reported by one leader only.
- **Test.** `a_group_that_has_lost_all_its_records_is_noticed_across_a_change_of_leader` expected a new leader to clear it, and now expects the opposite. `a_group_is_no_longer_reported_once_a_tower_has_its_disk_back` shows how it is cleared.
