# A success in a revoked state counted as a missed penalty

Bug: new. Fixed.

If the phone's success took a lock before the penalty did, towers reported the breach as missed, and raised the alarm. The victim had all its money.
A tower that gets the penalty record late does that itself, and so can a cheat.

A relay can spend a claim lock only by its second stage, so any other spend now counts as the victim's. Test: `successes_in_a_revoked_state…`.
