# Made-up letters and top-ups

Bug: relay-1 9. This fix was [undone](647-the-bound-on-top-ups-is-undone.md).

A peer sent a letter with no hold behind it, and its stranger took a top-up of 47 of the relay's 58 million and slept. A top-up's need had no bound.

The relay now stores, for each phone and peer, the room that the peer's letters have brought and that no payment has used. A peer's total is at most a
quarter of the funds plus its own balance on trunks, which an honest peer raises with what it holds. Past that, its letters bring what a new phone
would be lent. Room counts from the offer of the splice, since many can be offered at once, until it is used or the phone has no channel here.
A bound on each letter would have fallen to ten strangers.

Tests: `a_made_up_letter_does_not_put_all_of_a_relays_funds_into_a_strangers_channel`, `made_up_letters_for_many_strangers_share_one_bound_across_a_restart`.

It costs a table, and a write for each claim of a phone that is in it. Each lying peer can still tie up about its bound twice over, with the extra room.
Payees that never come back for their room use up an honest peer's bound, as they use up the funds. A payer with money at the relay itself is not bounded.
