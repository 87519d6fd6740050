# Small wrong answers

Each had an expected failure, which now passes with no mark unless it says otherwise.

| Test | Cause, and fix |
| --- | --- |
| `a_payer_that_shows_its_preimage_before` | Any final preimage delivered at once. One that is only sighted now delivers at the expiry, so a waived lock can come back first. A payer hears later if the payee's relay is down after a claim on chain. |
| `a_refund_that_came_with_the_handover` | The turn that hands over never reached `owe_visits`. |
| `a_restored_copys_withdrawal` | It gave up while a restored channel could still pay. Its control allowed a cancellation and a second fee, and is merged into it with the lower fee. |
| `has_come_back_on_chain_is_not_also_sending` | `sending` leaves out a payment that lacks only its relay's word. `leave` waits on the payment itself. |
| `shows_no_coin_that_its_successor_has_spent` | The balance leaves the coins out. Deleting them was not tried: the recheck of young coins would count them again, and a takeover needs them. |
| `a_short_life_is_whole` | If towers differ by over 1% of the time to collect, the phone reads the tip, and waits three round trips for it at most. The tip counts only between the two answers. |
| `denied_after_a_breach` | A claim that ended as *elsewhere* with its money gets a key in the index of received payments. A second lock that lapses is looked up, and ends as *elsewhere* too. Its letter is still taken. |
| `lists_the_penalty_of_a_void_splice_once` | A backup brought back a channel that the wallet still kept as a spare. The scene also showed that a restored wallet's summons could void a splice that a reorg had undone. It now waits for such transactions. |
| `a_second_handset_may_cancel_a_withdrawal` | The check looked for a lost store under the handset's number, and not its owner's. |
| `catches_up_just_as_a_block_comes` | The simulator now counts a relay as out until it has been told that it is at the tip, as R6 has it wait. |

**Failed: `a_payee_that_has_forfeited_a_claim`.** Ending an unsettled claim as *elsewhere* once the phone sees its own breach changed nothing. The relay's false verdict
arrives 2 ms before the phone learns of any close, and towers had the claim record, so *received* is shown first. The phone would have to show no verdict of a
greeting until towers have answered. That would hold up honest payees whose towers are out, and a relay could tell the same lie just before the breach. It stays open.

**Not fixed: `the_books_of_a_trunk_breach`.** The victim cannot see whose the locks were, and the test compares its count with a thief's that can. Booking the locks' cost to nobody was worked through on paper: a lock's output includes
its own fee, so its offerer would then receive more than it had won. Deleting the count would cost the simulator its exact check of trunks' money. No user or operator sees that count.
