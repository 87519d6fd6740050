# Jitter kept the limit on

**Found** in [3310](3310-the-servers-under-test.md), and scripted by an independent test of deadlines (K55). A minute after a jam of 12 s, up to 26 of 280 payees missed their 30 s.

**Cause.** It took 300 ms of delay to set [the limit](3161-letting-phones-in-after-a-jam.md), but 25 ms or one turned-away caller kept it.

**Fix.** A delay counts as a queue only beyond the jitter of the half minute before the jam.
For jitter that is new, the two callers a second that pass during a queue double every 15 s once the jam is over. After two minutes the limit ends, whatever else holds.

**Tried first:** an end 20 s after the jam, and a longer limit if the jam returned. In one run of `packet_budget.py` the network collapsed again, and 10,794 payments were overdue at the end. With 0.7.0, just after, none was.

**Tests.** `neither_a_queue_nor_a_crowd_keeps_the_limit`, `jitter_from_before_a_limit_is_no_queue`.

**Still open** (K46): callers that are turned away keep no place. `a_caller_that_was_turned_away_goes_before_newcomers` shows it.

**Cost.** A network that is truly short seems to drain more slowly. In three alternating runs of `packet_budget.py` on a busy machine, 460, 5,115 and 1,219 payments were overdue at the end. With 0.7.0 there were 176, 1,960 and 0. None collapsed. [4450](4450-the-brake-wore-off-while-it-was-needed.md) traces that.
