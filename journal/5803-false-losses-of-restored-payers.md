# False losses of restored payers

A study of failing seeds found S9. Both of the simulator's judges reported "phone loses" for a restored payer whose payee had the money.

They debited a payment only if its payer had shown it as delivered. They now also do if the payer has lost a store, and an honest payee has received it.
In runs with faults, the check of promise 1 still judges the missing outcome.

Test: `a_restored_payer_has_not_lost_what_its_payee_has_received`.
