# A wallet's file that proves itself

**Problem.** SQLite replays a log on whichever file lies beside it. An old backup could so get the latest account and mark, without the payments in between
([1500](1500-an-old-file-under-a-later-log.md)). The old check looked for a gap in the numbers and then added up the books. It missed an old open payment,
restored wallets, and a log with only the last payment. It also read the whole history at each `balance` after a handover.

**Design.** The tally, which is stored with each write, has a sum of keyed hashes of the rows of payments, transfers and received hashes. A row's hash
covers its number and its random nonce. So it names the row's version, and a flipped bit in an old memo does not make a copy.

- The sum is checked only beside a log that no writer has. SQLite's `integrity_check` runs with it, as a table can be whole while a page of its index is old.
- The first plan stopped there. But any reader's close takes the log in, even with a wrong key, and the next opening would check nothing. So an unchecked
  log now stays, and a writer stores the verdict before it empties the log. A takeover rebuilds the indexes and counts afresh.
- Not built: two pages that are written in turn before each checkpoint, and that the tally names. That needs no scan, but needs control of every checkpoint.

**`pay` read the whole history** twice, 77 MB at 100,600 lines, as an index has no checksum and a miss was repeated on the table.

| read | now |
| --- | --- |
| A new id | Two indexes must both miss. That is as many copies as the index and the table were. |
| The open payments | They are read by their index, and counted against the tally. Only a wrong count reads the table. |

One `pay --offline` now reads about as much after 3,000 finished payments as in a new wallet: under 0.2 MB.

**Limits.** A file of version 4 is counted as it is found, so its first opening is checked by `integrity_check` alone. A file with a damaged index
or table that also has a crash's log is a copy, and needs a restore. Another program that opens the file with SQLite takes the log in unchecked.

**Tests.** `a_gap_in_the_history_makes_a_copy_only_if` and `has_lost_its_latest_payment_is_a_copy` booked a payment with no row, and lost nothing that had been
stored. They went with the old check. `an_old_file_under_a_later_log_is_a_copy_whatever_it_lacks` puts real old files under real logs, for restored wallets too.
`whose_open_payment_has_ended_since` now passes, and `reads_little_of_a_long_history` counts bytes at 20,000 payments.
