# Coins for all that is saved

**Problem.** [The cover](5300-one-cover-for-all-that-is-saved.md) counted on money that comes back: the room lent for a peer's letter, a cap, and all that lay on trunks.
A payee that slept on its top-up, or a lock that pinned a trunk, kept that money, and another saved payment was refunded. A trader may have given goods for its ticket.
Each peer was also told the same intake, so together they could save it many times over. Two exact repairs had failed ([7005](7005-the-fees-of-top-ups-ate-the-cover.md), [7006](7006-a-top-up-takes-another-payments-cap.md)).

**Rule.** Count on nothing that has yet to come back. A trunk counts only for what it can send its own peer. All else is added up, and must fit fifteen sixteenths of the coins.

- Peers' letters count in full. A look at each payee's room would be work for every payment.
- The fees of top-ups count once for each payment, and at most once for each phone. That bounds a till's thousands of payments, which the old limit of 1/32 did only by ignoring real fees.
- The intakes share out what is free, so no answer is needed from a relay that is down. This undoes [5312](5312-small-payments-to-a-relay-that-was-down-were-rejected.md): beyond the intake, even a small payment is rejected.
- A peer can make letters up, so only those within its quota count. The quota is stored. Every rule with no memory let later payments push honest letters out.
- A payment between two of a relay's phones must fit a trunk, as its payee may move.

**Work for each payment.** The cover was read from all trunks for every offer. It is now read once a block, and when an eighth of what was free has gone. An offer reads only the trunks to its payee's relay.

| also considered | why not |
| --- | --- |
| Count idle trunks, and take their money back just after saving | A lock in those few blocks still strands the payment. Not built. |
| The withdrawal's sum, three times all that is held | It ignores trunks, so a relay with 1.25 times its net flow would reject. Not built. |
| A slack of an eighth, and a quota of four fifths | Built. Together they left one peer 70% of the coins. |

**What failed on the way.**

- Letters beyond a rounded quota were not counted, so each inquiry found room for one more, and a relay of 3 million took 6. An inquiry now counts all of its peer's letters.
- Small payments that fitted a trunk were saved for free. But that trunk had been opened with the coins of a large payment, which was then never paid. They now need the relay to be covered.
  A trunk that nobody waits for must also leave the cover whole. This may be what 7006 did not trace.

**Cost.** A relay of 10 million with a rich peer saves about 6.7 million between its own phones, where it saved 9.5, as a quarter is on the trunk. Its largest letter is about 1.9 million, and was 2.5.

Ordinary traffic, on real processes with seed 41, once each on a very busy machine. The new program was a debug build, so times do not compare.

| scenario | rejected: now; 0.8.0 | chain transactions for 1,000, likewise |
| --- | --- | --- |
| `one-way --scale 0.25` | 0 of 2,610; 0 | 153; 166 |
| `shortage` | 239 of 560; 235 | 299; 240 |

**Left.** The cap of only one large letter is kept. Open notes and payments that follow a payee have only the slack at their payee's relay. A full relay can still be late.

**Tests that demanded what is now rejected.**

| test | now |
| --- | --- |
| `a_lock_that_pins_a_trunk_strands_no_payment` | Fills the relay with each of three kinds of payment, and pins at once or later |
| `payments_that_each_fit_a_statement_are_saved_while_the_payees_relay_is_down` | `while_the_payees_relay_is_down_its_peers_save_most_of_what_it_can_deliver` |
| `a_relay_whose_last_coins_made_room_takes_a_trunk_back_to_match_a_cap` | `a_relay_whose_last_free_coins_made_room_still_matches_a_cap` |
| `a_payment_too_large_for_a_trunk_follows_its_payee` | `a_payment_within_a_relay_is_saved_only_if_it_could_follow_its_payee`. `a_neighbours_payment_gets_a_ticket` expects a rejection for its refund |
| `a_large_payment_reaches_a_poorer_relay`, `a_guest_that_insists_with_no_refusal` | 1.8 million for 2.5 |
| The two tests of `laden` | 6.5 million for 7, and what is rejected is offered again. So too in `two_peers_whose_caps_do_not_fit_together` |
| `a_peer_hears_at_once`, `a_peers_payments_are_saved_only_as_far_as` | 6 million for 9.5, and at least 1.3 million for 2 |
| `a_top_up_that_was_taken_back_does_not_cost`, `a_made_up_letter_does_not_get_a_payment_over` | The same sums, in payments that a trunk carries, or with larger trunks |
