# A refunded sale gave its dead code

An independent test of the upgrade found it. Since [5411](5411-two-calls-could-not-be-repeated.md), a repeated call for notes got 200 and the first code even after the sale was refunded.
0.7.0 gave 409, which a program takes as its sign to use a new key.

**Fix.** The first answer is repeated only if the sale has not failed.

**Test.** `a_repeat_of_a_refunded_sale_gives_no_dead_code`.
