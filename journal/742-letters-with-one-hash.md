# Letters and receipts with one hash

Bugs: relay-1 15; a suspicion of relay-2

**How they showed.** An old relay sent the payee's next relay a letter with a payment's hash, so the true one was refused and refunded. A payer's receipts
pushed its payee's out of a relay that had both.

**Fix.** A second letter with a hash is kept under its origin. It takes the place in the mailboxes when that is free, or when its payee is awake and the other's
sleeps with no lock. A payee declines a false letter of its own. Each phone has its own receipts. Stored letters stay as they are, and older receipts are still served.

**Tests.** `an_old_relay_cannot_stop_a_payment_from_following`, `a_payer_cannot_push_its_payees_receipts_out`.

**Cost.** Two tables. Up to 16,384 such letters of each relay are in memory.

**Left.** A phone of the cheat's at the next relay can still keep the hash: with a hold on it, or a claim lock. Keying all mail by origin would not end that, as a trunk has one
lock for each hash, whichever side offers it. `a_phone_cannot_stop_a_payment_from_following` is an expected failure.

The other tables are sound: holds and debts are a payer's relay's own and refuse a second hash, waivers name their trunk, and reports name their relay.
