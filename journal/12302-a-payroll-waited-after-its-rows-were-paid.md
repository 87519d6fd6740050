# A payroll waited after its rows were paid

**Found by** the measurements of [9582](9582-a-firm-at-ten-times-its-size.md), as J17.

**How it showed.** On a busy machine `pay-batch` went on for up to 199 s after every row was delivered. Stopping the relay for 2 s during the dial shows it at will: 5,000 rows were received after 10 s, and the command ended after 41. With no stop both took 7 s.

**Cause.** A dial of over 1.4 s marked the link as slow for its whole life. The diary then sent no page while a row was queued, and afterwards one page of 990 bytes at a time. The command waited for a whole sync, and so for all those pages.

Nothing corrected that, as a batch that followed the last one's signature never counted as full, and so was never timed. In the simulator 1,200 rows went twelve at a time, and took 93 pages for 13.

**Fix.** One such batch is timed, and can only widen the pace. Once a batch of offers has been timed at the widest pace, the dial no longer counts against the link. And once its rows are saved, `pay-batch` gives the rest of the sync 4 s, which matters on a link that is truly slow. The relay keeps each payment until the diary has it, so a restore loses nothing by that.

**Test.** `a_slow_dial_does_not_slow_the_diary_of_a_long_outbox`.
