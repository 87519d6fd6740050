# A restored file did not claim a published lock

**Found by** the simulator, once, and again in seeds 13 and 35 of `a_phone_that_is_lost_after_any_frame_pays_nothing_twice_and_loses_no_line`. It takes only one restore in place.

**How it showed.** A payee signed a blank draft and was cut off. Her file was restored, and the relay published that state. The payment stayed pending with no claim until the close was over, and then showed as *interrupted* and on a second line. A close that outlasted the cutoff would have had it refunded.

**The cause.** The backup had the relay's signatures that open the lock. The wallet takes a backup's channel only if its state is later than the file's, so it kept its own, which had none. And it asks the relay for them only with a letter that it lacks.

**The fix.** The wallet takes those signatures from a backup for each state that it has itself.

**What failed.** Two sweeps of three restores in place, cut at each frame, did not show it. The failing seeds had a payment of the payee's own beside the claim.

**Test.** `a_file_that_is_restored_after_it_signed_a_blank_draft_claims_the_lock_at_once`.
