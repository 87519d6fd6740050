# The chain tells a fast clock from a slow one

**Found by** an independent test of a business's everyday cases (FIELD-5). A sale that was dated a year ahead was in no statement until then.
Journal 5405 judged by the dates alone, and took a slow clock for a fast one that was put right (5952).

**Fix.** Each sync compares the clock with the chain's height. An idle spell moves both, and a leap only the clock. The pace that has held longest counts as true.
Only if the clock leaps ahead of it, and then comes back to it, do its lines count from that sync. That moment is stored, so they do not move again.

**Tests.** `a_statement_closes_at_the_balance_once_a_fast_clock_is_put_right`, `what_a_fast_clock_has_dated_counts_for_good`, and `a_slow_clock_moves_no_line`, which now also syncs.

**Cost.** One more small write when a sync stores its height.

**Left.** A clock that was fast from the first sync, only between syncs, or for longer than it was ever right. A restore or handover forgets the moment.
A clock that was slow from the first sync, is right for a shorter time, and then as slow again, passes for one that was put right.
