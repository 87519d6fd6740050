# The dashboard and `status` said that all was well

Bug: dashboard 1 to 5

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Halted, retired and chainless relays counted as serving | The page went by slack alone | `RelayView::serves`, for the tile and the verdict | `a_relay_that_is_halted_retired_or_without_the_chain_is_not_counted_as_serving` |
| "All is well" while no relay reached a tower | Nothing read `towers_unreached` | A problem, if the group would have a quorum but for those links | `a_relay_that_reaches_no_quorum_of_a_sound_group_is_a_problem` |
| "0 of 0" breaches while one was open | A relay's own breach only changed a tower's case | It adds a case, if the lists are whole and lack it | `a_breach_that_no_tower_reports_is_shown_as_under_way` |
| The title stayed green with contact lost | It was set only after a swap | Set at each answer and each failure | The browser's test |
| An old page after a pause | Pages had no age | One that is over 12 s old is not given | `an_old_page_is_not_given_as_live` |

`/health` and the alerts still do not know of unreached towers. In a mass breach, where the lists are cut, an unseen breach is only a
problem in words.
