# Amends, and a funding that is kept back

Bug: K21, the void funding's coin

A deep reorg undid a funding and the transaction that had made the payee's coin. The payee kept that back for 100 blocks, took amends of 200,000,
and then brought the funding back and took them again. No second reorg was needed.

Amends now spend one of the relay's coins of that funding, so only one of the two can confirm. Spending the coin at once, amends or not, was
rejected: where the phone has spent money, the relay wants the funding back.

Test: `a_payee_that_keeps_its_funding_back_until_it_has_amends_is_not_paid_twice`. At first it passed without the fix, as that coin happened to fit
best. It costs nothing. If the relay has no such coin free, as when a rival has spent it, amends are made as before.
