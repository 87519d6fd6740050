# A restored buyer had no ticket

- **Found by** the list of known issues (K8).
- **It showed** as a refusal of `ticket` for a saved payment.
- **Cause.** No page had the ticket.
- **Fix.** The diary has an entry for it. That costs one more page for each wake that fetches tickets. A trader accepts with no coverage, and her restore still forgets what she has accepted.
- **Test.** `a_restored_buyer_has_his_ticket`.
