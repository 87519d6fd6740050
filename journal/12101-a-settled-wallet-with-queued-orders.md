# A settled wallet with queued orders

Found by simulator seed 110113670, which ended with five payments still queued.

Their channel had closed while no tower ran, and the wallet had then left. An order that a close calls off shows as queued until towers have its page. It lies outside the list of open payments meanwhile, and `is_settled` read only that list.
So the simulator ended its run 0.6 s after the towers were back, before the wallet's next try.

Apps have the same answer: `next_sync` plans only a routine sync for a settled wallet. `is_settled` now counts such orders.

Test: `a_wallet_that_has_left_is_not_settled_while_a_queued_order_waits_for_its_page`. It costs nothing.
