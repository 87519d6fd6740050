# Amends that come late, or never

Bug: K18, what 566 left; and a new one

**Tried, and taken out.** The close waited 43,200 blocks in place of 130 while a pending payment rested on the amends. `amends_that_come_after_130_blocks_are_received` passed.
But if the relay had published a revoked state, the next channel waited for that close too. So a relay that never paid kept the phone's whole balance out of any channel for a day.
Refunds of that channel's holds wait for the close as well. That is worse than *elsewhere* for a payment that is paid. A fix must let the payment outlive its close. It needs no message. The test stays an expected failure.

**What the attempt found.** With the wait of 130 blocks too, a payee that fell asleep in it for a day was shown the payment as *received*, with no amends. Its first look forgot the void funding before the close was followed, and so nothing seemed to be owed.

**Fix.** A void funding whose amends are unpaid is kept until its close is over.

**Test.** `a_payee_that_sleeps_for_a_day_is_not_shown_amends_that_never_came`.

**Cost.** None.
