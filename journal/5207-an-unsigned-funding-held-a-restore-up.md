# An unsigned funding held a restore up

Found by the property test of doubts (seeds 11284 and 12979). A phone was lost just after its relay had signed a new channel. That relay then gave no backup for a minute.

**Cause.** A backup waits for a channel that is about to exist, and the relay waited 30 blocks for the phone's signature.

**Fix.** It waits three blocks. A phone broadcasts what it signs at once, and signs only once its diary has the channel. If the funding still confirms, the relay closes it, as it did after 30 blocks.

**Test.** `a_funding_that_the_lost_phone_never_signed_holds_no_restore_up`.
