# A pin beside other locks

Bug: a fault of the fix for relay-1 7 ([462](462-buying-out-a-pin.md))

A peer pinned a trunk lock of 5,000, and the relay burnt 176,000. Up to 64 neighbours share a timeout, and the group bought the pin out with
all their value, though the others would have confirmed alone.

A group now pays for a pin only up to the value of its locks that are pinned when they go alone. Never buying for a group was the first idea, but
one pin under two locks would then have won. Waived locks never go alone, so a group of them waits for its timeouts, as if it were not waived.

Tests: `a_pin_on_a_small_lock_does_not_burn_its_neighbour`, `a_relay_buys_out_a_pin_on_two_trunk_locks_that_is_dearer_than_either`.
It costs a round trip to the chain before a group's buy-out.
