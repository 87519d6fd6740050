# A relay could strip the trail

**Found by** an independent review of journal 6101. A relay could send its commitment and its revocation with the proposal.
The update was then complete before the phone signed, so its signature carried no note, and the relay could again hide a payment from a restore.

**Fix.** A channel takes no revocation before its own side has signed. No honest side sends one sooner, as it would have no state left to publish.

**Test.** `a_revocation_before_the_guests_signature_is_refused`.
