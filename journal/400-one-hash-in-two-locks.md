# One hash in two claim locks

Bug: wallet-1 1

A relay had the phone sign a fair lock, and locks of 1 with the same hashes, and published them. The payer spent 200,201, and the payee
got 1 and showed *received*. A variant locked a settled hash again, and a paid payment was shown as *lapsed*.

**Cause.** Nothing forbade a hash in two locks. A preimage was freed by the first lock with its hash, and then used on every lock.

**Fix.** `may_sign` judges every update, and refuses a hash that is locked twice, or is open in this line. For states that 0.4.0 has
signed, `may_reveal` judges the very lock that is spent (404), and a payment has the best fate of its locks, not the last.

**Tests.** `a_payment_in_two_published_locks_is_not_given_away_for_the_smaller`,
`a_payment_that_is_settled_is_not_shown_as_lapsed_for_another_lock_with_its_hash`.

**Cost.** None. The rule is the wallet's and not the channel's, so that stored states and backups that break it still open.
