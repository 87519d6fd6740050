# One cover for all that is saved

**Problem.** After [4800](4800-one-plan-for-a-relays-money.md), admission and lending still had limits of their own, and a payer's relay knew nothing of its payee's (K47).

**Design.** One query reads the position, and `Cover` is one inequality over it. Admission, lending, the plan and `status` use it. Withdrawals read the same query, and keep a larger sum in coins.
What a payment uses up is added. What comes back, a cap or the room for a peer's letter, counts only for the largest.
Each payment between a relay's own phones stores the room that its payee lacks, and a top-up counts that again. That is what [4822](4822-a-held-payment-with-room-counted-twice.md) lacked.

A statement alone would reject sound payments, as the payer's relay cannot see that a payee has room. So beyond the statement it asks.
A peer's letters are judged beside that peer's only, or one lying relay could shut all others out.

**Tried,** on 80 random meshes that are offered twice their funds:

- With small trunks counted as means, full relays stuck a few thousand short. Each peer now takes 50,000.
- A top-up that lent room for a part of a letter took the money of that letter's cap. It now lends for whole letters.
- An inquiry that ignored payments with no letter yet let 4.4 million into a relay of 3. It now gets no answer until those have come.

**Left.** A lock can pin a trunk after a payment was saved, and that payment then waits. A relay that is full can pay late.

**Cost.** Payments over 9,754 write one more sum at each relay. A payment beyond a statement takes one more round trip between the relays. See also [5312](5312-small-payments-to-a-relay-that-was-down-were-rejected.md).
A peer's made-up letter can keep four fifths of what a relay does not owe. The first leader after the upgrade indexes the payments again.
