# Full buckets and stale offers

Bug: K14, relay-1 12.

One relay's junk filled a bucket of forwarding records, and no move from it was kept. A full bucket now still takes 16 records for each destination, up to 2,048 in all
(`a_payment_follows_its_payee_though_its_bucket_is_full`). Strangers with channels at the destination can still fill those, and the wallet does not say so (`though_strangers_have_moved_there_first`).

One frame of stale offers fetched megabytes at once. A session now gets 500 records a second, and its other stale offers wait their turn
(`one_frame_of_stale_offers_does_not_fetch`, `stale_offers_that_have_to_wait`). Ending the session instead would have cut off an honest payer with many payees that have moved, who now waits 0.1 s for each bucket of 50.
A hello's 16 lookups are not paced.
