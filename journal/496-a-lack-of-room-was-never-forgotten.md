# A tower that had once lacked room never said that it had refilled

Bug: storage 11

The flag lasted as long as the link. The copier cannot tell when a mate's hourly sweep begins, and an heir gets none. So an hour after the lack it asks for one, with the new `ToMate::ListAgain`,
and clears the flag. An older mate closes the link at that, and the next link begins with a sweep.

Test: `a_tower_that_once_lacked_room_for_a_copy_says_so_when_it_has_caught_up`.
