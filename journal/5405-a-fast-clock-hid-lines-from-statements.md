# A fast clock hid lines from statements

An independent test of a business's everyday cases found FIELD-5. A sale that was dated a year ahead was in no statement until then.
The rule is now that what a fast clock has dated counts from the moment at which the clock was put right. The wallet stores that moment, so the line does not move when its false date comes. The history keeps the clock's date.

A clock that goes back may also have gone wrong. A fast one has left a leap in the history that is at least as long as the step back, and without such a leap nothing moves.
The chain cannot decide it, as its time follows its height. So a slow clock (K13), and one that was fast from the wallet's first line, are still open. The moment is not in the diary or an estate.
Tests: `a_statement_closes_at_the_balance_once_a_fast_clock_is_put_right` and `what_a_fast_clock_has_dated_counts_for_good_on_the_day_when_it_was_put_right`.

This rule was undone: see [5952](5952-a-slow-clock-moved-true-lines.md).
