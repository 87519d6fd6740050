# Floats that are earned

Found by an independent test of the floats (entry 11705). A stranger with seven wallets took all large floats of a relay for 60 days, and could renew them. Every other trader was then held to 20,000 for good. 0.9.0 had no floats, and refused no such sale.

A float must outlast a restore (entry 12100), so a relay can never take one back. That rules most cures out.

| Option | Why not |
| --- | --- |
| Bind it to a balance that she may not spend | A restore frees the balance in seconds, and the float stays |
| A share for each size | Wallets are nearly free. Holding traders under 100,000 at a relay of 50,000,000 would take 16 to 125 wallets, for 7 |
| Earn it by days for which a balance has lain | A trader with 100,000 would gain under 2,000 a day |
| A fee for floats | A new kind of payment |
| Her own room as its cover | A restore locks that room, just when the lost phone's sale comes |
| **Earn it by moving money** | Chosen |

A phone earns as much as payments have moved its channel's room. That part is outside the quarter, so nobody can use it up. Each unit of it has cost somebody a payment's fee. For that fee a stranger could already tie a unit up in room, by sleeping, so he gains a factor of three at most and no new power. Earned floats count as spent, and each is at most 1/32 of the rest.

The relay reads the room when she asks, so a payment writes nothing more. A restored phone starts from nothing, or restores would multiply a float.

**Left.** A stranger can still hold the unearned quarter, as he can hold the room that new phones are lent. A new trader behind him starts at 20,000.

Tests: `a_traders_float_grows_with_her_sales_whatever_a_stranger_has_taken`, `a_restore_does_not_earn_a_float_again`.
