# A slow payee's backlog was restored as elsewhere

- **Found by** the list of known issues (K17).
- **It showed** as 32 of 120 payments that were not *received*.
- **Cause.** On a slow link the phone renewed no receipts for over ten claims, so nothing proved that a later state had kept them.
- **Fix.** One receipt now says that an update hands nothing back. A phone that owes a repayment still leaves none.
- **Test.** `a_payee_on_a_slow_link_that_is_lost_in_mid_backlog`.
