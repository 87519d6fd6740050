# A paid row read as unsent

An independent test of the daemon found CONN-2. After a restore that reached no tower, a delivered wage was `unsent`.
The report took any row that the history lacked for unsent. It now asks `Store::id_uses`, and says `unknown`. The bindings' `payment`, and `cancel` and `ticket`, had the same fault. See [the design](4200-doubts-after-a-restore.md).
Test: `rows_that_the_towers_have_lost_are_unknown_and_only_their_own_grant_frees_them`.
