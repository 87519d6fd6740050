# A small pin was never bought out, and towers pinned themselves

Bug: towers 4

A rival that cost under twice the going rate to replace passed for a mate's, however long it lingered. A tower's own joint penalty kept out its
parts in the same way. Now any rival that lingers is outbid in the last quarter of a window, or its last 8 blocks. With two blocks left, one block is lingering.

Tests: `pins::a_small_pin_…`, `the_towers_own_joint_penalty_does_not_keep_out_its_parts`, `pins_of_every_size_are_bought_out_in_floods_of_every_price`.
Cost: late in a window, mates whose bids do not confirm outbid each other with their own coins, up to 1,024 times the usual rate.
