# A pair with one old disk never recovered

**Found** by an independent test of the servers (test-core-3). Both replicas of a pair restarted, one on a backup from before the pair. They served nobody until the third came back.

**Cause.** The sound replica went by its partner's word on who is away, and the old disk had no mark.

**Fix.** A replica also goes by its own committed mark if its partner has less of the log. The third's return commits only on both disks. So if this disk were the old one, the partner would have more.

**Tests.** `a_pair_that_restarts_together_recovers`. The model has the rule, and loses an entry without its condition.
