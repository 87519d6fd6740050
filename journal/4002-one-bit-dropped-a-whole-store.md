# One flipped bit made a tower give up its whole store

An independent test of the towers (T1) flipped a bit in the first block of a tower's index. With its mates down, the tower punished 0 of 60 breaches, though every record was whole.
The salvage opened the store as a sound one, which reads the totals and two ranges first. The fix is [4001](4001-damage-costs-only-what-it-touches.md).
The test is `a_flipped_bit_in_each_block_of_the_index_costs_no_penalty`.
