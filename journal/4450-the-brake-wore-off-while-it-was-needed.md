# The brake wore off while it was needed

**Found** by running `tools/promises/packet_budget.py` after [the fix of K55](4405-jitter-kept-the-limit-on.md). More payments were overdue than with 0.7.0 (K46).

**The first guess was wrong.** The allowance for jitter did not learn the jam. A log of every look showed it at 3 to 17 ms in 18 replicas, from the machine's own noise.

**Causes.** The log showed two ways in which that fix had weakened the brake.

- The two callers a second that pass during a queue doubled every 15 s by the clock. A network that is short reaches its ceiling 40 to 60 s after the jam, and by then 8 to 32 passed. One queue grew from 41 ms to 1.7 s under that.
- The allowance was added to the 25 ms that mark a queue, so a quiet link braked only at 28 to 42 ms.

**Fix.** The two callers double for every 15 s of queueing, and clear time does not count. The margin over the jitter is at most half of the jitter, so up to 16 ms of it change nothing.

**Tests.** `a_queue_that_the_callers_make_stops_them`, `a_little_jitter_does_not_hide`.

**Cost.** Jitter that begins with a jam, and looks like a queue only part of the time, is outgrown more slowly. The limit still ends after two minutes.

**Measured.** Payments overdue at the end of the script, on a busy machine. Runs differ more than builds do, so the gain is not proved.

| Build | Overdue |
| --- | --- |
| Before this fix | 4,838, 6,636, 4,124, 897, 979 |
| 0.7.0, beside the first two | 3,488 |
| This fix, with the log | 11,012, 0, 0 |
| This fix, each run beside one of 0.7.0 | 746, 4,249, 0, 0 |
| 0.7.0 in those pairs | 232, 3,649, 0, 0 |

**Still open.** The run with 11,012 collapsed again. At both relays a replica with no limit took the lead, and let every caller in for about 10 s. A follower sees no commits, so it sets no limit, or lifts its own after 10 s. That rule is as in 0.7.0.
