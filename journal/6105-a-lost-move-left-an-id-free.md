# A lost move left an id free

A review found that an id was free if a group lost the pages since a move, the new relay was silent, and the old one told of no move.

**Fix.** The chain shows the move. If the payout of the last known channel has been spent, every relay that serves must answer.

**Cost.** Such a restore takes no new order while any relay is silent.

**Test.** `is_not_free_though_the_old_relay_answers_no_lookup`.
