# A flood that rose froze a tower's funds in its own cuts

Bug: new, from [721](721-shams-held-every-coin.md). Fixed.

**Showed.** Two full claims, three towers with a coin each, and a flood that goes from 2 to 5 times the usual fee. Both claims were lost, with 3 million unspent.

**Cause.** A tower cut its coin at the first rate. The cut missed its block, and no output of such a cut was ever lent, not even the rest. Nothing raised the cut.

**Fix.** If no other coin will do, the largest of those is cut again, and that cut pays for all that it waits for. Replacing the first cut was dropped on paper:
the new one would have had to pay the fees of every offer that spent the old.

A restart forgets the cuts. On a ledger that forgets, the next cut of that coin was then refused at every block. It now pays the price of the old one, up to a quarter of the coin.

**Tests.** `cuts_that_a_rising_flood_leaves_behind…`, `a_stuck_cut_from_before_a_restart…`. `valid_shams_do_not_take…` now asks that every claim is taken, not only the first.

**Costs.** A slot and a small fee at each rise.

**Left.** The funds are still the limit, and a rising flood lowers it: pieces are powers of two, and the earlier ones are too small. In a flood that went from 2 to 17,
three coins paid for 3 full claims, where their sum would pay for 10.
