# A heard delivery ended as elsewhere

- **Found by** the simulator, in seed 483000801.
- **It showed** as a broken invariant: a payment had its preimage, and was not delivered.
- **Cause.** By the code, a superseded file gave up a payment whose delivery waited for a page. The seed itself was not traced.
- **Fix.** Giving a payment up shows a heard delivery first.
- **Test.** `a_payment_whose_delivery_was_heard_is_not_given_up`.
