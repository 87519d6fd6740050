# The bound on top-ups is undone

Bug: relay-1 9, which is open again, and a fault of its fix ([584](584-made-up-letters-and-top-ups.md), [646](646-review-of-top-ups-and-amends.md))

Fourteen strangers who asked for top-ups and never signed used up an honest peer's bound for good. Its payees then got no room.

Counting only splices that confirm was thought through and not built. A stranger can sign just as well, and the relay pays for the splice. With the
bound in place, 12 who signed kept a merchant from its room, while the relay's purse held 2,444,743. Without it, the merchant is paid after 12 and after 14.
The bound cannot tell a peer that lies from one whose phone pays strangers and is refunded.

So the fix, commit 195113f, is taken out whole, with its table. No release wrote that table.

That does not make strangers harmless. The old bug was thought to need a dishonest relay, but only its cheapest form does. Without the bound, 20 strangers
who sign for refunded payments of 250,000 leave 1,321,499 in the purse, and the merchant is not paid in time. The bound did not stop that either: it failed after 20 too,
with 1,946,471 left. A fix must get unused room back from a phone that sleeps, or make it cost the phone something.

Passing: `unsigned_top_ups_for_refunded_payments_do_not_keep_a_merchant_from_its_room`, `control_a_dozen_signed_top_ups_do_not_keep_a_merchant_from_its_room`. Both fail with the bound.

Expected failures: `a_made_up_letter_does_not_put_all_of_a_relays_funds_into_a_strangers_channel` and `made_up_letters_for_many_strangers_share_one_bound_across_a_restart` again,
and the new `signed_top_ups_for_refunded_payments_do_not_use_up_the_funds`.
