# A slow clock moved true lines for good

An independent test of waits found c2-waits-3, a result of [5405](5405-a-fast-clock-hid-lines-from-statements.md). After one use with a slow clock, every truly dated line counted on the false day. An idle spell, or the gap from the slow clock's own first line, passed for a fast clock's leap.
The rule is undone, and FIELD-5 is open again. That bug misplaces only lines with false dates.

A narrower rule would not do. Lines that are dated on days 0, 30, 31, 20 and 32 come from a clock that was slow once, or from one that was fast twice, and the file is the same. Dropping the correction when the clock passes day 31 would change past statements in the second case.
Test: `a_slow_clock_moves_no_line_that_a_true_one_has_dated`. `a_statement_closes_at_the_balance_once_a_fast_clock_is_put_right` is expected to fail again, and `what_a_fast_clock_has_dated_counts_for_good_on_the_day_when_it_was_put_right` went with the rule.
