# Of four pinned claim locks, two were lost

Bug: towers 6

A case knew one rival and added one coin a block, so locks were freed in turn. `Remedy::tasks` now gives each transaction apart, and the tower keeps a rival and a coin for each.

Test: `large_pins_on_four_claim_locks_are_all_bought_out`. Cost: one case can hold five coins.
