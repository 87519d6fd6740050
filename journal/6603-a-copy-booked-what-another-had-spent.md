# A copy booked what another had spent

Independent tests of restores found both (t3-record-1, c2-restore-4). A replaced phone booked the coins that its successor had spent as the cost of its close, and a restored copy booked the fee of that spend as its own. The diary then kept these lines.

The rule is that the copy which has spent a coin has its lines. Coins that vanish go to one `reversed` line, which a restore takes back, and a restore makes no line for a fee that it only sees.
A deposit that no page had is still listed twice. Joining it by its amount with the one that the next restore has found was tried: the lines then depended on the order of their sources.

Tests: `coins_that_a_later_phone_has_taken_in_are_no_cost_of_a_close`, `a_restored_copy_invents_no_fee_for_a_withdrawal_from_plain_coins`.
