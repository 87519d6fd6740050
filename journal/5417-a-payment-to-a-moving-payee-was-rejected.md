# A payment to a payee in mid-move was rejected

This was the known issue K11. Until a payee has a channel at her next relay, no record says where she is, and the payer's relay rejects an offer that names the retired one.
The wallet now keeps that payment in its outbox, says why, and offers it again every 10 s of coverage until its time to be sent is over. One session gives it up sooner, at the cutoff of its first offer. No sync waits for it.
Having the relay hold it would keep a retired relay from ever being emptied. Test: `a_payment_waits_for_a_payee_that_is_in_mid_move_from_a_retired_relay`. Cost: if the payee never moves, the money is back after a day or a `cancel`, and not at once.
