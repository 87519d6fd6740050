# A code was refused, and stored

An independent test failed the keystore during `accept` (c3-twice-4). It said "not accepted", and the next sync took the buyer's money.
The cause and the fix are those of journal 6100.

**Test.** `just_the_orders_that_succeed_are_paid_when_the_keystore_fails`.
