# Credit between relays

Found by an independent test of the core, on real processes. In each case a trader accepted a ticket, was online in time, and was never paid.

1. **A cut of four seconds.** A relay gave its own phones all that was free, though it had stated seven eighths of that to its peer as an *intake*. It lowered the intake by a message that the cut lost.
2. **A payer's short wake.** The proposal was judged against the intake once, and bound for hours. The payee's relay had never heard of it, and kept nothing for it.
3. **No fault.** A full relay allowed a payment if its payee had room, and counted only one origin's payments against that room.
4. **A drain.** A draining relay stated an unlimited intake, though its phones collect there before they leave.

All have one cause: the relay said yes with no coins behind it.

## The rule

A relay says yes only against coins that it has set aside. Between relays that is a credit: `granted` less `ended`, two stored totals that only rise (`wire/src/credit.rs`). The payer's relay proposes only while its open draws fit. The payee's relay keeps coins for all that it has not heard to be ended, less the letters that have come. Each link begins with both totals, and each side takes the higher, as `deploy recover` may lose commits.

It replaces the intakes, the stated notes, the awaited letters, the forecasts of each payee's room, the stakes, the quotas' table and the timer that forgot an allowed payment after 30 s.

## Options

- **An intake that stays until a lower one is acknowledged.** An intake is a level. A delivery spends the coins and frees the level, so the peer uses it again. A search of a small model broke it with no cut at all.
- **One account for each payee's room.** A restore locks that room for a penalty window, and the cutoff passes. So room is no cover, for the relay's own payers either.
- **One number, of which each payment draws three times its amount** for its room and its share of a cap. It is the simplest, but 65 payments of 100,000 would need 19,500,000 for what takes 6,750,000, and a fee in each draw lets 380 tiny notes tie up 2,300,000.
- **One number, with the largest payment a third of it.** The cap must then be kept beside the whole credit, so a payment of 1,800,000 needs 9,000,000, not 5,400,000.
- **Chosen: three totals,** for the sum, the count and the largest payment. Payments use up the first two. The third is only granted and given back, so lowering it needs no acknowledgement of its own. Fees are kept at most once for each phone, and a purse counts once.
- **Letting the payee's relay count ended draws itself** would save the reports. But a payment that ends with its notice under way would be counted twice or never.

Only a funding turns coins into room that counts (`Placed`). Whichever letter then leaves that mailbox is taken off it, so the coins that the rest need never rise.

A peer's word is never enough to take coins beyond its quota, whether it reports draws, asks, or claims a forgotten grant. A notice that claims a draw which is not there counts as one with none.
The same path serves the upgrade: a relay of 0.9.0 has no credit, and what it holds is an overdraft that is granted first.

A recall notes a shortage, so that no ample trunk takes the recalled coins.

**A fifth double promise** showed on the way. The cover was read before a block's trunks took their coins, and offers were judged by that reading until the next block. A test of a payment that is saved at its second try passed only so: the shortage ended in that very block, and a trunk took 2,400,000 of the same coins. The cover is now read after the trunks, and a rejection keeps the relay short for 70 s, so that a second try a minute later does find the money.

## Costs

Measured in the simulator.

| | 0.9.0 | Now |
| --- | --- | --- |
| Messages about credit for 50 usual payments and 100 idle blocks | | 0 |
| Saved by each of two peers while a relay with 5,000,000 is down | 1,000,000 or more | 400,000 |
| The largest payment that is saved while a relay with 3,000,000 is down | 200,000 or more | 150,000 to 200,000 |
| Saved at once for a payee that has room, at a relay with nothing free | 5,000,000 | Nothing |
| Two peers' letters of 1,700,000 at a relay with 10,000,000 | Both, and one waits if a lock holds the other's trunk | One, and 400,000 |
| A payment over `max_room` to a payee that has the room | Saved | Rejected |

The tests of those bounds changed with them. `a_peers_letter_keeps_no_room_that_its_payee_has` asked for what the rule forbids, and is gone. So is `a_payment_over_the_largest_room_whose_room_another_has_taken_is_rejected`, as `a_payment_that_can_never_fit_is_rejected` now rejects all such payments.

## Left

- A lock can hold up the one trunk that is kept for a peer, and a second large letter of that peer then waits. Closing that takes three times every letter.
- A stranger's tiny payments each keep a top-up's fee, up to 3,000 for each of the relay's phones, as in 0.9.0.

Tests: `promised_twice.rs` and `credit.rs` in `sim/tests/flows/liquidity/covers`, and `relay/src/parts/tests/credit.rs` for the upgrade, lost commits and lies.
