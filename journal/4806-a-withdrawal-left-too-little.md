# A withdrawal left too little for saved payments

An independent test of the operator's tools found it (OP5). After `withdraw all`, a saved payment was not delivered.

**Cause.** The relay kept face amounts. A trunk takes three times a payment, and letters were not counted.

**Fix.** `Duties` prices held payments, notes and letters in full, for the leader and for `books`. So less is withdrawable. The stored sums of letters gain amounts, and the first leader after the upgrade indexes the letters again. See [4800](4800-one-plan-for-a-relays-money.md).

**Test.** `a_withdrawal_leaves_enough_for`.
