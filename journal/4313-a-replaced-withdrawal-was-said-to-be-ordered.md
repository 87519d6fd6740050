# A replaced withdrawal was said to be ordered

- **Found.** By an independent test of the operator's tools (OP15).
- **Cause.** A repeat found its id, and did not look for a later order.
- **Fix.** It names the order that has replaced it.
- **Test.** `a_withdrawal_that_was_replaced_names_the_one_in_its_place`.
