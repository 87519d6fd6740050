# One flipped bit in a tower's log dropped all later records

An independent test of the towers (T2) flipped a bit in a part of the log that was written before 60 penalty records. The tower punished none of their breaches.
The salvage replayed the log only up to its first damage. The fix is [4001](4001-damage-costs-only-what-it-touches.md).
The test is `a_flipped_bit_early_in_the_log_costs_no_later_penalty`.
