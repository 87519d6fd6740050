# A backlog that stalled on a narrow link

Bug: a regression, found by the promise check's `narrow-backlog`

**How it showed.** Of 60 payments at 8 kbit/s, 40 came by 22 s, and the rest not in that wake. 0.4.0 paid all by 36 s. The simulator paid all.

**Cause.** The phone turned to the towers directly, which jams such a link (681). An honest relay brought that about in two ways.

- A small penalty record waited 4.1 s behind the phone's own releases and acknowledgements. Releases are new since K1's fix. The record was then overdue, so the next claim went directly.
- A batch of 33 has a claim record of 4 kB. The phone took its relay for dead before that had gone up.

**Fix.** On a slow link, while an upload through the relay is still awaited, records are overdue after 8 s, not 4. Half the time to a claim's deadline still bounds it.
A relay puts 20 payments at most in a batch for a phone that has asked for the fewest letters.

| round trip, payments | 0.4.0 | before | now |
| --- | --- | --- | --- |
| 0.1 s, 60 | 36 s | stalls at 40 | 34 s |
| 0.5 s, 60 | 29 s | stalls at 40 | 37 s |
| 0.1 s, 80 | 72 by 89 s | stalls at 40 | 40 s |
| 0.1 s, 120 | 87 by 82 s | stalls at 40 | 63 s |
| 1 s, 120 | 60 s | stalls at 47 | 73 s |
| 2 s, 120 | 72 by 72 s | stalls at 47 | 67 by 77 s |

These are real sockets at 8 kbit/s, with one run each beyond the first row.

**Tests.** `a_backlog_on_a_narrow_link_is_paid_to_its_end` and `a_narrow_link_is_given_no_batch_whose_record_it_cannot_carry`.
The first is a race that the old code lost in most runs, not all. The simulator shows no difference.

**Cost.** A relay that makes the link seem slow can keep records from the towers for up to 4 s more.

**Wrong guesses.** It stalled with 36 places too, with the old width estimate, and with no cap on the wait for a record's size (408).

**Review.** The change was read independently, and not attacked by a test. A relay gains the 4 s once for each owed record, and never past half
the time to a claim's deadline.
