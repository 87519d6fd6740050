# More credit unasked

An independent test stopped one of four relays of 10,000,000. Of 100 payments of 10,000 to it, 57 were saved, where 0.9.0 saved all.

Peers had half of what was spare, and an eighth of that went on fees, even for a relay with two phones. They now have three quarters, and fees are kept only for the phones that there are. All 100 are saved.

- **Why not seven eighths, as in 0.9.0?** Credit is recalled once a fifth of what was spare has gone. With less than that left over, the relay's own payments and trunks would run dry first, and wait for a recall.
- **No peer has over half,** since its credit is stuck while it is down. Two thirds for a single peer were tried, and its relay then had no coins for two of ten phones that fled from that peer.
- **A ninth of what is spare for a single peer's largest payment** gave 0.9.0's 200,000 while a relay of 3,000,000 is down. But that relay then took 1,200,000 in small payments, where a test asks for 1,300,000. So it stays a sixth of the share.
- **A poor relay keeps 500,000, or half,** or it would refuse new phones while its coins were idle credit.
- **Letting a peer trade its sum for a larger cap** while the relay is down would have reached 0.9.0's 1,000,000 in the test that now has 900,000. It was not built: the trade must reach the relay ahead of the notices, and be honoured beyond its quota.

With less left over, more offers waited for a recall, and a payer's small offers overtook its large one and took the coins: 4,193,280 were saved, where a test asks for 6,000,000. A payer's later offers to the relay's own phones now wait behind it, and all come back in order.

## An offer that never heard its refusal

Seed 100128589 had a payment that was neither saved nor rejected for 30 s. Its payee's relay refused it twice. But its payer's channel had moved on by two states each time, so the answer was `LookAgain`, and the phone offered it anew. A refusal is now told as it is.

Tests: `a_hundred_usual_payments_are_saved_while_one_of_four_relays_is_down`, `twelve_relays_with_busy_merchants_reject_no_ordinary_payment`, and `cheats/waiting_offers.rs`.
