# Today's order of the groups was taken for where things are

**Found by** an independent test of the core, as three bugs.

1. Group 0 was replaced by group 1, and groups 2 and 3 were opened. A plain `close` on an old image asked the two new groups, which truly had no later page. Up to 6 of 8 images published, and forfeited their channels.
2. Three groups were added, and group 0 then lost its disks. 5 to 8 of 8 phones never noticed, as they no longer asked that group anything.
3. Group 0 was replaced cleanly, and another was opened. Half of the sleeping phones held the new group to group 0's records, raised an alarm, and were spliced.

**The cause.** The order of the groups says where new records go. A new group copies nothing, so the order says nothing of earlier ones.

**The rule.** What a group has stored stays with that group until it is removed, and then with the home of that time (`Directory::keeper`). The directory lists all changes in order, so anybody can work that out.

- A phone holds each group to the records whose keeper it is. `Cover::pass_on`, which guessed, is deleted.
- In each wake it asks every keeper that no other request has gone to. This replaces the one question after a change of groups. It also covers a channel's second group, whose loss went unnoticed too.
- A close cannot know where a later copy wrote, as that copy may have had any directory since. So the channel stores the number of regroupings at its last update. If that has moved, a close asks every group that serves or is retiring.

**A second way to the same loss.** An image that hears of a removal rewrites its diary at today's home. Its own pages then pass the later copy's numbers, and a close that follows asks only for pages beyond those.
So with no relay to show it up, such a file asks the same question before it writes.

**Tried on paper.** Asking only the first two groups under each directory since needs the group of the last page, which a rewriting forgets.

**Tests.** `an_image_is_shown_up_after_its_group_was_replaced_and_others_were_added`, `an_image_is_shown_up_as_it_leaves_an_abandoned_relay`,
`a_phone_notices_that_a_group_has_lost_its_records_though_newer_groups_come_first` and `a_group_that_is_opened_after_a_removal_is_not_held_to_the_removed_ones_records`.

**Cost.** After a regrouping, and until its channel's next update, a phone's close waits for all but one tower of every group. In a network that has ever been regrouped, so does the close of a channel with no update yet, or none since 0.9.0.
A phone whose records lie in two groups asks one more question in each wake, which adds a round trip to a sync with nothing else to do.

**What is left.** Pages have no count. So if a group loses a diary's pages and has none of that channel's records, the phone does not notice. A restore then has a doubt.
