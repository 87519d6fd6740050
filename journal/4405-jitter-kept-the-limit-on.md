# Jitter kept the limit on

**Found** in [3310](3310-the-servers-under-test.md), and scripted by an independent test of deadlines (K55). A minute after a jam of 12 s, up to 26 of 280 payees missed their 30 s.

**Cause.** It took 300 ms of delay to set [the limit](3161-letting-phones-in-after-a-jam.md), but 25 ms or one turned-away caller kept it.

**Fix.** A delay counts as a queue only beyond the jitter of the half minute before the jam. The limit also ends 20 s after the jam, whatever else holds.
A network that is truly short then jams again. So a jam within a minute gets a limit four times as long, up to 320 s.

**Tests.** `neither_a_queue_nor_a_crowd_keeps_the_limit`, `a_jam_that_returns_at_once`, `jitter_from_before_a_limit_is_no_queue`.
