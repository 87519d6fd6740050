# `status` stayed red until a sleeper woke

- **Found.** By an independent test of [entry 4319](4319-a-payee-that-gave-up-counted-as-paid.md), whose fix caused it. Hours after an outage, `status` said that users were not being paid.
- **Cause.** A payee that had left unpaid counted until its payment ended.
- **Fix.** If all that it lacked came from relays that were out of reach, it counts only while that lasts. With any other cause the relay cannot tell that it is mended, so the payee still counts.
- **Test.** `a_sleeping_payee_does_not_count_as_waiting_once_the_outage_is_mended`.
