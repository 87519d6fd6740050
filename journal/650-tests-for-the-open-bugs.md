# Tests for the bugs that stay open

Bug: those of the README's known issues that had no test

Each now has a test that asserts the right result, and is expected to fail with its real failure. No product code changed.

**Proved, where they were only read or seen once.**

| bug | how it shows |
| --- | --- |
| P16 | A reorg just after a close, and another as it pays out, list it as `closed +999,855` and `corrected -999,855`. It needs no kill. |
| K4, its rest | After a deep reorg a payer publishes the state before its delivered hold, and keeps all its money. |
| K19, its rest | A cancelled withdrawal from a close's payout confirms when the deposit behind it returns. |
| K5, the other way | With the towers' answers 10 s late, a life of 40 blocks is 35. |
| K9 | Of 50 stalled claims with a window of 32, in blocks of one transaction, one relay keeps 19. |
| K28 | A payment that was handed back is shown as received after a restore. |
| K26 | One changed byte in the wallet's index hides an order's id. |
| wallet-1 11, its rest | A rewrapped penalty leaves the wallet 3,002 coins. |

**No longer seen.** The set-up of `scenario one-way-no-room --scale 0.2 --seed 3` still hangs with 0.4.0, and now took 4 or 5 s in four runs of
four. What ended that was not traced. It has no test, as a script of four phones hung with neither.

**What failed.** A payout far along the keys (K17) was found in the one scene that was tried, so that part is still unproved. K6 needs the
full size, and K25's rewrite a large store. K15's kill at the exit leaves the same disk as a success, so no test can ask for another result.
A relay with no funds to spare still pays for a deposit of two coins from its reserve: K13 needs one with no coin at all.
