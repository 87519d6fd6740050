# Backlogs on slow links, at their old sizes

Bug: a regression of K1's fix

**How it showed.** With no locks in advance, four of six backlogs missed their 30 s. The tests and the manual's table were made smaller to match.

**Cause.** Mostly not the added round trip. A phone judges its link only by a flight of 2,500 bytes. A greeting had that with its draft, and has 2,470
without. So a phone at 64 kbit/s was taken for a narrow one for two more batches. And 40 letters went in three batches, of 20, 16 and 4.

**Fix.** A flight of 2,300 bytes counts, and a narrow link has 40 places, not 36.

| round trip, kbit/s, payments | before | now |
| --- | --- | --- |
| 3 s, 64, 150 | 36.6 s | 25.2 s |
| 1 s, 64, 500 | 30.4 s | 26.7 s |
| 2 s, 8, 40 | 34.5 s | 27.6 s |
| 3 s, 8, 30 | 31.3 s | 31.3 s |
| 2 s, 8, the first of 400 | 24.9 s | 25.1 s |

**Tests.** `each_link_carries_its_backlog_within_30_seconds_on_one_connection`. The last two rows still miss 30 s and 18 s, and are expected failures at those sizes.

**What failed.** The two pull opposite ways: one wants a large first batch, and the other a small one.

- The welcome after the first few letters gave 29.7 s and 20.8 s, but 38 s for the 40, and one more round trip for any 20.
- Drafts and verdicts ahead of further letters gave 20.4 s for the first, and 34 s for the 30.
- Greetings of 10 to 30 letters met no more.
