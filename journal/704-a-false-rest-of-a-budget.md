# A false rest of a budget stopped the relay

Bug: new, in [700](700-claims-signed-whole.md)

In a channel from before 0.6.0 the phone signs its success alone. It gave that a second output in the shape of the budget's rest, and larger than a budget.
Whoever followed the close then panicked, and would have again after each restart. A relay could do the same to a phone, by rewrapping an old record's claim.

**Cause.** The rest was known by its script, and its value was subtracted from the budget.

**Fix.** Only a spend with the txid of one of the lock's successes has a rest.

**Test.** `a_false_rest_of_a_budget_stops_neither_side`.

**Cost.** A gift in that shape is left on chain.
