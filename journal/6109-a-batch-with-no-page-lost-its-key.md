# A batch with no page lost its key

A review found that a restored wallet with no office paid a used key again, if the batch had no page and every payee was changed.

**Fix.** Until towers have all pages, each row's label carries the batch's two digests, in 16 bytes. They stand outside the seal, as a label's key may seal only one text.

**Left.** A batch of 0.7.0 recorded its key only in its office. A lying relay can cut the digests off.

**Test.** `a_batch_that_has_no_page_is_known`.
