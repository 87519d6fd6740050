# A restored wallet opened a lock that its lost phone could waive

**Found by** a review of journal 5970. A restored wallet that had been awake since before the cutoff opened a published lock however late its letters came.
A relay could keep the letters until the old phone had waived the lock, and then have both the preimages and the money.

**Fix.** A restored wallet opens such a lock only while its claim can be final before any phone may waive it. Both read one rule.

**Test.** `a_restored_wallet_opens_no_lock_that_its_lost_phone_may_have_waived`.

**Left.** A flood that keeps that claim out of blocks until the old phone has waived the lock.
