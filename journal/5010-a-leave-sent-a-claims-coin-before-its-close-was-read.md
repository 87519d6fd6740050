# A leave sent a claim's coin before its close was read

- **Found.** By an independent test of the restore's fixes. A restored wallet that was leaving sent out a refunded payment of 300,000.
- **Cause.** A scan found the claim's coin one answer before the close had proved whose it was. Only proved claims were held back.
- **Tried first.** Holding a claim back while a late diary has it proved afresh, as the report guessed. Its script still failed in one run of three.
- **Fix.** What leaves the wallet on chain also spares every pending claim of a channel that is still closing.
- **Test.** `a_leave_sends_no_claims_coin_that_a_scan_has_found_before_its_close_is_read`.
- **Cost.** Until that close is over, a withdrawal from plain coins can take that much less.
- **Left.** If the lost phone had just put that money into its next channel, the wallet sends none of it, but never hands it back. That is not traced: `a_payee_that_is_restored_with_no_towers_as_its_next_channel_opens`.
