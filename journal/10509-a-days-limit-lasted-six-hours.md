# A day's limit lasted six hours

**Found by** a test of cases from other products' public reports.

**How it showed.** With `--block-ms 500`, a wallet paid its day's limit again after 6.3 hours.

**The cause.** A day was always 24 sums of 1,800 blocks.

**The fix.** The sums keep their 1,800 blocks, as resizing them would misdate those that are stored. `block_ms` says how many make a day, rounded up.

**The test.** `a_payment_counts_for_a_whole_day_and_is_then_forgotten_at_any_pace_of_the_chain`.
