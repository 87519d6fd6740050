# The page was green beside a lost quorum

- **Found.** By an independent test of the dashboard (DASH-4).
- **Cause.** Whether users are paid went by the relays' word alone, which comes 10 s late.
- **Fix.** While the chain or every group lacks a quorum, the answer is that users may not be paid.
- **Test.** `users_are_not_said_to_be_paid_beside_a_lost_quorum`.
