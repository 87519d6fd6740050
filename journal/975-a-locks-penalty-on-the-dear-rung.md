# A claim lock's penalty takes the dear rung with no flood

Bug: P9 of [905](905-promise-check-runs.md), from [722](722-penalties-signed-whole.md). **Open:** each fix delays a penalty in a real flood.

**Showed.** 400 breaches with a lock each, 40 slots a block and a window of 30. The last 120 vaults took the dear rung, and so did the locks. Those 120 victims paid 17,400, all of it the cheat's.

**Cause.** A lock's penalty bids as its vault's does. It goes dear when the pace follows the quote, which the penalties have raised themselves, and at half the window in any case.

**Its deadline.** No block gives a revoked lock to the relay. But after the lock's timeout and its own window, which may be only a few blocks, the relay can move it to a second stage.
That output is the relay's a whole window later. So a lock that waits is not lost, but the cheat gets a second contest, at a time of its choice, in which a tower must run and get in.
Promise 4 also counts the lock within the first window, and the victim waits for it.

**Tried,** both only with over 64 penalties open:

| the lock stays cheap | with no flood | with a flood at 20 that starts under the dear rungs |
| --- | --- | --- |
| While its vault is open or the tower's penalties confirm | It cures one group. With two it cures nothing, in the test or the check: the other group's penalties look like a flood. | With one group, the last penalty is 2 blocks later |
| Until the window's last 6 blocks | The test passes, and so does `breach` at seed 1 | 63 blocks later, which is past the window |

While dear rungs fill the blocks, the quote is the same with a cheaper flood as with none. So a lock that stays cheap in the one case does so in the other, and loses slots to the flood.
Keeping the vaults cheap for longer was dropped on paper, as they have a true deadline. A rung in between would cure it, but is a new format.

**Tests.** `with_no_flood_a_mass_breach_costs_no_victim_two_dear_rungs` is an expected failure. `a_flood_that_starts_under_a_mass_of_dear_rungs…` guards against such fixes, and fails with the second.
