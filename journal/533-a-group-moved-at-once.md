# A whole group moved at once

Bug: chain 3

With admin ports behind tunnels, a tower whose move was yet to be applied still answered from its old host, and passed for sound. Three moves
and one `apply` then started three empty towers, and every record of the group was lost.

A move is now refused unless each mate runs on a directory that lists it where the plan does. The trial fix asked for the newest directory.
That would also have refused a second move of the same tower, which is the way out if its new host is dead.

Test: `a_tower_does_not_move_while_a_mate_that_has_yet_to_move_answers_through_a_tunnel`.
