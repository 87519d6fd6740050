# A claimed letter that never expires

Bug: wallet-2 8, in files of 0.4.0

A letter that 0.4.0 had claimed, and that expires in 25 years, stayed pending and stopped every sync.

**Fix.** No relay holds a payment that expires over 60 days ahead, so no refund can come. Once settled and guarded it ends as *elsewhere*, and its money is kept.

**Test.** `a_letter_that_never_expires_and_that_0_4_0_has_claimed_does_not_stay_pending`, which edits the stored expiry.

**Cost.** None.
