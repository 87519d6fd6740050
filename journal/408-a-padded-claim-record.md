# A padded batch kept its record from the towers

Bug: wallet-1 5

A relay padded a batch with 1,500 letters of 1, made the link seem narrow, and swallowed the upload. After 120 s no tower had the record.

**Cause.** The phone waited 2 ms for each byte on the relay's route, and the relay chose the size.

**Fix.** The size adds 4 s at most to that wait.

**Test.** `a_padded_batch_does_not_keep_its_claim_record_from_the_towers_for_minutes`.

**Not built.** The batch is limited by its deadline (404), and not by the link's width. The phone measures only what comes from its relay, which can make the link seem
wide by holding back the start of a flight. So on a link that really is narrow, a padded record still takes as long as its bytes do.

**Cost.** A large honest batch on a narrow link may go directly too.
