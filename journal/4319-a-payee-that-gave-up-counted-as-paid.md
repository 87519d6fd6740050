# A payee that gave up counted as paid

- **Found.** By an independent test of the dashboard (DASH-3). Ten seconds after an unpaid payee left, `status` said that users were being paid.
- **Cause.** Only phones that were online counted as waiting.
- **Fix.** A phone that has waited for 10 s, and leaves with released payments that have no lock, counts until one that it lacked has ended. That holds whatever the cause.
- **Test.** `a_payee_that_has_given_up_counts_as_unpaid_until_it_is_paid`.
- **Cost.** A leader remembers up to 1,024 such phones. A new leader starts with none.
