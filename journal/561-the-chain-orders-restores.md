# The chain orders restores

Bug: wallet-1 10, and the first fix of it (431)

That fix counted on past any generation that was ahead of the phone's clock, if its relay had yet to answer. So a phone with a slow clock, whose
restore had been given up, took the wallet from the phone in use when it was switched on again. It closed that phone's channel and took the money. The old
bug only asked for a second restore.

No rule on the clock can tell the two cases apart. A generation now has the chain's height in its upper half, and the clock in its lower. The rule of 431 is out.

Cost: a restore reads the chain before it asks any relay. That is a round trip, and it waits while the chain is out. Numbers of 0.4.0 are all lower, and a
phone of 0.4.0 counts on past the new ones as it did past a fast clock. Two restores within one block still go by their clocks.

Tests: `a_phone_with_a_slow_clock_does_not_take_over_from_a_later_restore`, and `a_restore_with_a_slow_clock_is_not_superseded_by_the_restore_before_it` as before.
