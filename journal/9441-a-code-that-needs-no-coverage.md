# A code that needs no coverage

**Problem.** Support could look up a payment by its reference, which a waiting payee does not have, and knew of no rejection. It must not be able to browse customers.

**A code that the relay hands out was the obvious way,** and could have had 8 digits. But the customers who call are those whose phones cannot sync, or whose relay is down. Asking for it would also be a sync, and change what she is calling about.

**Chosen: the phone derives it** from the secret that its link key shares with the relay's. It needs no message and no record. It has 16 digits, as an airtime card has, because it must also find the wallet.
- Two digits name the relay, so support asks only that one, and can say that it is down.
- Four give the start of the key. The replica tries about 50 candidates on its own copy, beside the leader's logic.
- One carries what only the phone knows: an unsent payment, plain coins, no channel, a read-only copy.
- Eight prove her consent. With three periods, 50 candidates and ten guesses a minute at each of three replicas, a holder of the admin tokens hits some customer of a relay in about 15 days, and a chosen one in two years.

**Setbacks are stored,** the last eight of each wallet, as the question comes hours later and perhaps after a failover. Only a payment that fails writes one.


**A close was first listed by the clock,** for one penalty window from its commitment. A tester found that wrong both ways. A phone's own commitment keeps her balance in the vault until she sweeps it, so a customer who slept past the window was shown an empty channel and nothing else. The relay's commitment pays her at once, so after a restore the same money was shown as open and as closing.
The relay now reads the close's spends: her balance is closing until one of them pays her key. It does not watch that coin, as a further watched spend would change when a close is final and buried. So it lists the payout, with its doubt, until it signs her next funding or splice. It forgets a close after 100 blocks, so the phone's hint of plain coins now also covers what the wallet shows as waiting for a close.
