# A payee that was restored in mid-claim never claimed

Found by an independent test of clients' records (t2-record-1). A trader was restored just after she had signed a claim lock. Every `sync` succeeded, and her payments went back.

**Cause.** [An earlier fix](4110-a-restored-claim-held-every-sync-up.md) let no claim of a restored channel hold a sync up. But the phone must still give towers its record, three blocks after the close.

**Fix.** Each reading of the close notes whether that record can still be sent, now or soon. If so, the sync waits until two towers have it.

**Test.** `a_payee_that_is_restored_in_mid_claim_claims_before_its_sync_ends`, which failed before.
