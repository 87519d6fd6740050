# A restored claim held every sync up (test-record-7)

An independent test of clients' records restored a payee in mid-claim, after the cutoff. Each `sync` then ran out of time.
The wallet counted that claim as work, though only the chain can end one in a restored channel. It now leaves such claims out.
Test: `a_restored_claim_that_can_only_wait_holds_no_sync_up`.
