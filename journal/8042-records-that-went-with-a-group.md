# Records that went with a removed group

**Problem.** After `remove-group --force` over dead towers, old states stayed unguarded for the rest of a channel's life. A phone counts acknowledged records by group, so it expected none from the heir.

**Fix.** The channel's home group must also have what removed groups had acknowledged. If it has too few, the phone has the channel spliced, as after [lost records](../docs/reference/towers.md#lost-records).
Nothing new is stored or sent. Splicing every channel after any removal was rejected, as an orderly removal loses nothing.

**Cost.** One needless splice, if a later group becomes the channel's home before the phone has made another update.

**What has no fix.**

| Case | Options weighed, and not built |
| --- | --- |
| The relay cheats before the phone wakes, or refuses the splice | No running machine has the record. Refusing the removal revives no tower. A copy at a second group doubles the towers' work for every payment, against the loss of a whole group's disks |
| No tower got the revocation | The record needs the relay's secret, so it cannot be sent sooner. A relay reaches the same state by withholding that secret, which is why a phone shows nothing that rests on it. The breach goes unpunished |

**Tests.** `a_phone_ends_its_old_states_once_their_group_is_removed` and `a_removal_whose_records_were_copied`.
`its_group_was_removed_by_force`, whose phone sleeps through the breach, is still expected to fail.
