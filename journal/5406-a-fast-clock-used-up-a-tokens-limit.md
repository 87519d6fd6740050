# A fast clock used up a token's limit until that date

An independent test of a business's everyday cases saw it. A token's hours that lay ahead of the clock counted until they were a day old.
They now end a day after the daemon first finds them ahead. They keep their own hour meanwhile, so a clock that is set back and forth frees nothing. Test: `a_charge_under_a_fast_clock_ends_a_day_after_the_clock_is_put_right`.
