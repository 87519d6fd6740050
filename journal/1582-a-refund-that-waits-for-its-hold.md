# An early refund waits for its hold

Found by a tester of the core, beside [1580](1580-a-letter-that-outlived-its-payment.md).

Eleven payments stayed *saved* for 1,300 blocks, though one that was looked up had been refunded by its relay, and their payers could not finish a `leave`.

**Cause.** The relays had given the channels up ([1581](1581-a-grant-that-was-anothers-rival.md)) and refunded their holds. The fundings came back, and the channels were closed with those holds in them.
The two closes that were traced have them as unspent outputs. Until its expiry a relay can take such a hold with the preimage, so its word proves no refund (R5).

**No fix.** The wallet is right to wait. It shows the refund once it has taken the hold back, and at once if the channel stays void.

**Test.** `comes_back_is_shown_only_after_its_expiry` passes, and shows the limit.
