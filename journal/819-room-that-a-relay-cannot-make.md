# Room that a relay cannot make

Bug: K13, commands 7.

A relay saved a payment to its own phone that all its money could not make room for. It now rejects one that is over the payee's room, its funds and its side of its trunks together
(`a_relay_saves_no_payment_to_its_own`). Other letters do not count, or strangers could have payments rejected. So several that each fit can still wait, as can one to a poor peer's phone.

Two payments over `max_room` were both taken for room that fits one. The second is now refused, and refunded at once (`a_payment_over_the_largest_room_whose`).

A splice's fee pays for one coin, so a relay with none of its own refused a deposit of two for ever. After a refusal the wallet now deposits its largest coin alone, if that is over 1,400
(`a_deposit_of_two_coins`). That costs one more fee of 700.

**Changed test.** `letters_that_get_no_room_hide_neither` made its large letters by payments that are now rejected. A peer now makes them up.
