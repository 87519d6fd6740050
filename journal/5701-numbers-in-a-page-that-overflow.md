# Numbers in a diary page that overflow

**Found by** the new fuzz target for pages, in 3 of 13,500 inputs. A restore panicked at a channel index near 2³², and at a payment whose amount and fee overflowed.
Only a holder of the wallet's words can write such a page, but every later restore would have stopped at it.

**Cause.** A page that decoded was trusted whole. **Fix.** A page with such a number counts as unreadable, as one of a later release does.
**Test.** `a_page_with_a_number_that_would_overflow_is_unreadable`.

Each target ran for ten minutes on one core of a busy machine, on seeded inputs with no coverage. The others found nothing:
940,000 tickets, 1,860,000 codes of notes, 17,700,000 names and certificates, 460,000 spreadsheets, and 4,800 runs of calls to a daemon whose wallet has no channel.
