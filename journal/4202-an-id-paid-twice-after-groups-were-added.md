# An id was paid twice after groups were added

An independent test of the towers found T8. A restore took orders once it had read the first two groups of its diary's order. Added groups had pushed the one with the pages to third place, and that one was down.
Now the order plays no part: every group must answer, or the relays' bookmarks must show that no page is missing. See [the design](4200-doubts-after-a-restore.md).
Test: `a_silent_group_stops_orders_just_if_it_has_pages_wherever_it_is_in_the_order`.
